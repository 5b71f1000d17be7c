# A concurrent `backup add` hid the existing copies

**Found by** the independent test of backups.

**Symptom.** After the host's next start, a restore found no copy.

**Cause.** Both additions have one ID, and the later one named another directory, in which the host began an empty catalog.

**Fix.** The host finds the directory by the ID at the end of its name.

**Test.** `cases/backup-restore/concurrent_add_hides_existing_copies.py`.

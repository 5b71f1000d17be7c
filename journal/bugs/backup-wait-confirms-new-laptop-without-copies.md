# `backup wait` confirmed a new laptop from the backup of the stolen one

**Found by** the independent test of backups.

**Symptom.** It exited with 0 for a path of which nothing was copied.

**Cause.** The stolen laptop's backup had been added at that path, and still matched it.

**Fix.** The former path selects a backup only while no entry has it.

**Test.** `cases/backup-restore/backup_wait_confirms_new_laptop_without_copies.py`.

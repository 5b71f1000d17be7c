# Any exclusion hid all deleted files from a restore on a third device

**Found by** the independent test of backups.

**Symptom.** After `volume exclude` of an unrelated directory, a restore lacked every file that was deleted before, and exited with 0.

**Cause.** A tombstone names no directory, so the backup used the test of the cache, which withdraws all earlier deletions.

**Fix.** Each span has the ID of its directory, and is withheld only if that or the file is excluded.

**Test.** `cases/backup-restore/exclusion_hides_deleted_files_from_restore.py` and `RestoreTest.fileThatWasDeletedFromAnExcludedDirectoryIsWithheld`.

# The copies on a dead disk counted after an empty one was accepted

**Found by** the independent test of backups.

**Symptom.** Nothing was copied again, and `backup lost` listed nothing.

**Cause.** `volume accept` did not mark the empty disk as managed, so the catalog was never opened.

**Fix.** It marks an empty disk. A backup whose directory is gone, also while it runs, marks all copies as damaged at once.

**Test.** `cases/backup-restore/replaced_backup_disk_still_counts_as_copy.py` and `RestoreTest.deletedBackupDirectoryWithdrawsItsCopies`.

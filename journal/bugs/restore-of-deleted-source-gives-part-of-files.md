# A restore of a slowly deleted source wrote a part of its files

**Found by** the independent test of backups.

**Symptom.** Without a time, it wrote only the files that were deleted last, and exited with 0.

**Cause.** Nothing is planned without a source, so the last spans stayed open and passed for the present.

**Fix.** Such a restore still writes those files, gives the time of the deletion, and exits with 3. An earlier time is derived from the records of the deleted directory.

**Test.** `cases/backup-restore/restore_of_deleted_source_gives_part_of_files.py` and `RestoreTest.removedVolumeIsRestoredAsItWasLast`.

# A restore of a stolen volume lacked the files that a folder's backup held

**Found by** the independent test of backups.

**Symptom.** `backup lost` listed nothing, and the restore omitted the photos and exited with 0.

**Cause.** Only backups whose source is above or below the path were consulted, and the rest of the path was ignored.

**Fix.** The tree lists that rest. Each of its files is taken from any backup, or named.

**Test.** `cases/backup-restore/theft_guide_misses_files_of_folder_backup.py` and `RestoreTest.pathAboveItsBackupsNamesTheFilesThatNoneHolds`.

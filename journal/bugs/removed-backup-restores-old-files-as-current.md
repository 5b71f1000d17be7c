# A stopped backup restored old files as current

**Found by** the independent test of backups.

**Symptom.** A restore wrote the content from before `backup remove`, although a running backup of a subdirectory had the present one, and exited with 0.

**Cause.** A stopped backup does not plan, so its spans stayed open. Only one backup was consulted.

**Fix.** `PlanPreview` derives what has changed since, and `RestorePlan` takes the content that one backup lacks from any other.

**Test.** `cases/backup-restore/removed_backup_restores_old_files_as_current.py` and `RestoreTest.stoppedBackupNamesLaterFilesAndTakesThemFromAnotherVolume`.

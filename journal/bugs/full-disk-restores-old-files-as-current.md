# A full disk made a restore write old files as current

**Found by** the independent test of backups.

**Symptom.** With no free block, a restore wrote replaced content, omitted a new file, and exited with 0.

**Cause.** The failure of the plan was ignored, and the open spans were reported as exact.

**Fix.** `PlanPreview` derives the histories that the plan would have saved, without a write.

**Test.** `cases/backup-restore/full_disk_restores_old_files_as_current.py`.

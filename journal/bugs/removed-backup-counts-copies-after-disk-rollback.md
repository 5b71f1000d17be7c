# A removed backup counted copies that its rolled-back disk lacked

**Found by** the independent test of the operator's tools.

**Symptom.** After `backup remove`, the managed volume was replaced by an earlier snapshot. `whereis` and `copies:2` still counted the later copies, and `backup verify` exited with 0.

**Cause.** A backup's writes do not advance the marker, so the snapshot is no `old_copy`. Only a plan compares the published properties with the rebuilt index, and `OpenBackup.updatePlan` skips a stopped backup.

**Fix.** A backup that cannot plan publishes its catalog when it is opened, and withdraws the copies of all other files.

**Test.** `cases/backup-restore/removed_backup_counts_copies_after_disk_rollback.py`.

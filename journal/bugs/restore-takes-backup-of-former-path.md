# A restore took the backup of a directory that once had the path

**Found by** the independent test of backups.

**Symptom.** A restore of a new directory wrote the files of its renamed namesake, and exited with 0.

**Cause.** The path at which a backup was added counted as much as the present path of its source.

**Fix.** The former path counts only for a time at which no other entry had it.

**Test.** `cases/backup-restore/restore_takes_backup_of_former_path.py`.

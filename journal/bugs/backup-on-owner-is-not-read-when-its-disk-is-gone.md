# A peer could not read a backup on the owner's second disk

**Found by** the independent test of backups.

**Symptom.** `get` exited with 3 while `whereis` showed the backup as online.

**Cause.** The owner was asked only for its own disk, and only other devices as holders.

**Fix.** An owner that refuses, and hosts a current backup of the file, is asked again for that exact version.

**Test.** `cases/backup-restore/backup_on_owner_is_not_read_when_its_disk_is_gone.py`.

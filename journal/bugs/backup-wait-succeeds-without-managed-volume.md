# `backup wait` exited with 0 once the managed volume was removed

**Found by** the independent test of backups.

**Symptom.** It printed "Nothing is backed up" and succeeded.

**Cause.** The backups of a removed volume were not listed, and an empty list had no incomplete backup.

**Fix.** They are listed as incomplete until they are stopped or replaced, and `backup wait` fails if no backup runs.

**Test.** `cases/backup-restore/backup_wait_succeeds_without_managed_volume.py`.

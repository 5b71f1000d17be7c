# A managed volume that was removed and added again lost its backups

**Found by** the independent test of backups.

**Symptom.** They were gone from `backup list`, and `backup add` began another directory.

**Cause.** The definitions, their IDs and so their directories belong to the volume's ID.

**Fix.** `BackupAdopter` defines a successor for each backup of a removed volume whose directory is on the new one.

**Test.** `cases/backup-restore/readded_managed_volume_loses_its_backups.py` and `RestoreTest.directoryThatIsAddedAgainContinuesItsBackup`.

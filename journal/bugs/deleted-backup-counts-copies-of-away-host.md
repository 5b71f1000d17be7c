# A deleted backup still counted the copies of a host that was away

**Found by** the independent test of the operator's tools.

**Symptom.** A laptop backed up a file to a portable drive, which was unplugged before its bundle was due. The NAS ran `backup remove --delete-copies`. After the laptop's return, `whereis` showed the deleted copy as online, and `copies:2` listed the file.

**Cause.** `OpenBackup.deleteCopies` withdraws only the properties that its replica has. `BackupCopies` counts a property without checking that its backup exists, and no worker is left to withdraw it.

**Fix.** `DeletedCopySweeper`, on the author of such a property and on the volume's host, withdraws it once the backup's definition is deleted.

**Test.** `cases/backup-restore/deleted_backup_counts_copies_of_away_host.py`.

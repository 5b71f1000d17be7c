# `backup lost` called recoverable files gone for good

- **Found by** the independent test of backups.
- **Symptom.** It said so of files in a ready pin, and of those on a backup drive whose last host was the stolen laptop.
- **Cause.** The report knew only active devices' copies and backups, but its wording claimed more.
- **Fix.** Each file names the volumes of retired devices that back it up, and says if this device still has its bytes. Pins do not replicate, so the summary only tells the user to try the other devices.
- **Test.** `cases/backups/backup_lost_calls_pinned_files_gone_for_good.py` and `backup_lost_ignores_backup_drive_left_at_home.py`.

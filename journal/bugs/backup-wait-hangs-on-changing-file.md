# `backup wait` never ended while a file kept changing

- **Found by** the independent test of backups.
- **Symptom.** It hung on a growing file, and on one that was saved 17 times in a day.
- **Cause.** `Fetcher` reported no problem for either, so the backup counted as progressing. Any change of the missing count also restarted the timeout.
- **Fix.** A file that is held for an hour, or whose download ended twice because it changed, is the backup's problem once no other file is being copied. Only a new maximum of copied files restarts the timeout.
- **Test.** `cases/backups/backup_wait_hangs_on_growing_file.py` and `backup_wait_hangs_on_often_saved_file.py`.

# A directory that was recorded under a fast clock hid its later files from a restore

**Found by** the independent test of backups.

**Symptom.** A file was created and deleted in it under the right clock. A restore of the time in between lacked it, and exited with 0.

**Cause.** Spans began no earlier than the last revision of any ancestor, here a year ahead.

**Fix.** A directory has existed whenever it had an entry, so its creation dates nothing. A file with a change that is dated in the future is named as uncertain.

**Test.** `cases/backup-restore/future_directory_time_hides_files_from_restore.py`.

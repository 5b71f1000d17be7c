# `backup wait` succeeds while its source is an old copy

- **Found by** the independent test of the fix of `backup wait`.
- **Symptom.** The source's directory was restored from an earlier copy, so its volume is `old_copy`. A new file has no copy, but the backup is `current` and the command exits with 0 on the owner.
- **Cause.** `VolumeScanner.findRecordingProblem` knows only the states `failed` and `waiting`. By the code, `unavailable` has the same gap if the disk is present, as with an unreadable ignore file.
- **Fix.** `old_copy` is reported too. `unavailable` is not, because an absent drive has no new files.
- **Test.** `cases/backups/backup_wait_succeeds_while_source_is_old_copy.py`.

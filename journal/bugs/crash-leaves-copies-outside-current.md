# A crash left copies outside `current/`

- **Found by** the independent test of backups.
- **Symptom.** After a kill during the rename of a directory, its copies stayed in `versions/`.
- **Cause.** The catalog names a copy's current path before the move, and nothing repeated the move.
- **Fix.** Opening a backup repeats the moves of its last segment, and a scrub all others. Checking every copy at each start would take one `stat` per file.
- **Test.** `cases/backups/crash_leaves_files_out_of_current_directory.py` and `BackupTest.scrubReturnsACopyToTheCurrentDirectory`.

# A sync after a rename of case deleted the files

**Found by** the independent test of uploads.

**Symptom.** After `trip` became `Trip`, `rclone sync` exited with 0, and each file was only a version.

**Cause.** rclone uploads the new spelling and deletes the old one, and both led to one entry.

**Fix.** The target of a `PUT`, `MOVE` or `COPY` and its parents adopt the request's spelling, and a `DELETE` needs the listed one. The host resolves spellings under its lock, which also ends the second record on exFAT and the stall for two spellings of one directory.

**Test.** `WebDavWriteTest.writeAdoptsItsSpellingAndDeletionNeedsTheListedOne`; `rclone_sync_after_case_rename_removes_files.py`, `sync_after_case_rename_on_exfat.py`, `exfat_lists_replaced_file_under_other_case.py` and `put_to_exfat_stalls_on_directories_that_differ_in_case.py` in `cases/uploads`.

# A sync cannot delete below a parent in another case

**Found by** the independent test of uploads.

**Symptom.** `rclone sync` to `Photos/ana` gets 404 for each deletion and exits with 1, once another client has uploaded to `photos/bo`, or if the host's directory is `photos`. Version 0.4.0 deletes the files.

**Cause.** The fix of [sync-after-case-rename-deleted-files.md](sync-after-case-rename-deleted-files.md): a `DELETE` needs the listed case of every parent, and a `PUT` renames parents, while `PROPFIND` answers under any case.

**Fix.** The request alone does not differ from the `DELETE` of a former spelling, which must fail. So the host's `FormerSpellings` remembers what was written under another spelling since it renamed the parent, and refuses only that. After its restart, or 16,384 such writes, it refuses each former spelling as before. Comparing revisions was rejected, because an equal upload writes none. So was remembering listings, because rclone lists a subdirectory after its parent's rename.

**Test.** `cases/uploads/sync_cannot_delete_below_parent_in_other_case.py`; `WebDavWriteTest.parentInAnotherCaseDeletesOnlyWhatWasNotUploadedUnderTheListedOne`.

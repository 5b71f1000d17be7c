# A start on a slow disk synced and read every file of the store

- **Found by** [the profile of a real home](../where-the-time-goes-home.md): a NAS needed 21 to 39 s to start, and most samples were in those two loops.
- **Fix.** A stop lists the inode identity and change stamp of each table file in `synced-tables`, and a start skips the fsync of those that still match. No copy, and no overwrite in place, keeps both. The check for unreadable files omits table files, which the verification of the store reads in full.
- **Rejected.** One `syncfs` would wait for other programs' writes. Parallel fsyncs remain one request each. A file's age depends on the clock.
- **Limits.** After a crash, the tables that are newer than the last stop are synced. Without birth times all are. In a store of over 16 MB, an unreadable first block of a blob file is now found by the background verification, like any other block.
- **Not measured.** The start of that NAS was not timed again.
- **Tests.** `StateSyncTest`; `cases/store/power_loss_after_restore_loses_saved_edit.py` still passes.

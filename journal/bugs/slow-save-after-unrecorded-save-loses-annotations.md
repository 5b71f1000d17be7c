# A slow save right after another left the annotations on the backup

**Found by** the simulator: `FILES` seed 70042854 on `c69a42cf`.

**Symptom.** A save that kept `f.bak` was followed within 21 ms by one that renamed `f` to `f~` and wrote `f` 11 s later. The new `f` had no annotations.

**Cause.** The scanner gave both backups new IDs and deleted the record, so it had no rename to a backup name to undo. A vacant path counts for only 10 s.

**Fix.** It counts for 10 minutes while the deleted file's inode is beside it under a backup name.

**Cost.** None measured.

**Test.** `CombinedChangesTest.tagFollowsSlowSaveAfterAnUnrecordedOneThatKeptABackup`.

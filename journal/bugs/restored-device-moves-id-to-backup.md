# A restored device left a saved file's annotations on its backup

**Found by** the simulator: `FILES` seed 110028258 on `299f956d`.

**Symptom.** `f` was renamed to `g` and saved by an editor that keeps `g.bak`. Its device was restored to a state before the rename, and scanned before it synced. Only `g.bak` had the annotations, also after the sync.

**Cause.** `g.bak` is no backup name of `f`, so the ID followed the inode, and that revision won the conflict.

**Fix.** If a losing revision has the name of which the winner's is a backup, and one scan found both files, `ForkedSaveRepair` returns the ID to that name. It stays with a backup that the restored device has annotated since.

**Cost.** One more walk over the conflicts after a fork. Until the first sync, that device still shows the annotations on the backup.

**Tests.** `RestoredStateTest.fileThatIsSavedWithABackupAfterALostRenameKeepsItsTag`, and the two after it.

**A second case** (`DISKS` seed 130043844 on `da2e4a3d`). The lost scans had recorded the rename to `g.bak` too, before the ID returned to `g`. The repair took that revision's time for the restored device's,
and so concluded that two scans had found the files. It now skips other streams' revisions that precede the losing one: `RestoredStateTest.fileKeepsItsTagIfLostScansRecordedBothStepsOfItsSave`.

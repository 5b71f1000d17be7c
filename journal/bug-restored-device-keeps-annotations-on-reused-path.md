# A restored device kept annotations on an unrelated file

**Found by** the simulator: `FILES` seeds 503466, 607170 and 616893 on `25e4ff2`. [`LostScanWait`](outdated-evidence.md#the-restored-device) left this case.

**Symptom.** An annotated file was deleted after a backup, and its path was reused much later. The restored device scanned without a peer and recorded a save. The sync made that permanent.

**Cause.** Fork repair kept the later revision, and dropped the deletion that the peer returned.

**Fix.** `ReusedPathRepair` repeats that deletion if the file has another inode, other content, and an mtime over 10 minutes after it. The later file gets a new ID.

**Open.** Until the sync, the state directory and the disk are those of a device that has lost only saves, and new IDs for replaced files would strand the annotations of each saved file.
The repair needs birth times, and leaves a file that was annotated since the deletion.

**Cost.** None measured.

**Tests.** `RestoredStateTest.pathReusedAfterLostDeletionLosesTheTagAtTheFirstSync`. `reusedPathIsToldFromASaveBeforeTheFirstSync` is expected to fail, and `saveAfterLostScansKeepsItsTag` is the other history.

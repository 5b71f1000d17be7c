# A restored device kept annotations on an unrelated file

**Found by** the simulator: `FILES` seeds 503466, 607170 and 616893 on `25e4ff2`. [`LostScanWait`](../outdated-evidence.md#the-restored-device) left this case.

**Symptom.** An annotated file was deleted after a backup, and its path was reused much later. The restored device scanned without a peer and recorded a save. The sync made that permanent.

**Cause.** Fork repair kept the later revision, and dropped the deletion that the peer returned.

**Fix.** `ReusedPathRepair` repeats that deletion if the file has another inode, other content, and an mtime over 10 minutes after it. The later file gets a new ID.
`DeletionLog` keeps the last 100 deletions of annotated files in `.hometree/deletions`, so the repair also runs without a peer, at the end of the first scan.
Its first version let the tag return at the sync: closing the conflict of the two deletions gave a new revision, for which `PathRefusals` had no entry.

**Open.** Without an entry in that log, as on a read-only volume, the state directory and the disk are until the sync those of a device that has lost only saves. New IDs for replaced files would strand the annotations of each saved file.
The repair needs birth times, and leaves a file that was annotated since the deletion, or that has the same size and no digest yet.

**Cost.** One small, durable write after each scan that deletes an annotated file.

**Tests.** `RestoredStateTest.pathReusedAfterLostDeletionLosesTheTagAtTheFirstSync`, `reusedPathIsToldFromASaveBeforeTheFirstSync`, and `cases/identity/restored_device_annotates_later_file_before_sync.py`.
`reusedPathIsToldFromASaveWithoutTheDeletionLog` is expected to fail, and `saveAfterLostScansKeepsItsTag` is the other history.

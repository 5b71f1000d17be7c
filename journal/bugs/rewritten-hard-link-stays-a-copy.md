# A rewritten hard link still counted as a copy

**Found by** the simulator: `DISKS` seeds 90005191 and 90020538 on `5ebc067d`.

**Symptom.** A compared file was overwritten with its size and mtime kept. Until the next full scan, its other hard link was reported as a copy of the old bytes.

**Cause.** A write is notified under one name, and `EntryRecorder` queued the others only if the mtime had changed.

**Fix.** When a name is written, renamed, deleted or notified as new, `ScanContext.recheckHardLinks` queues each link on any volume of the device that has a digest or fingerprint and an outdated change stamp.

A link that is created, written and deleted before a pass sees it leaves a notification without an inode. `HashedFileSweep` then compares the change stamp of every hashed file of that volume [on the same mount](temporary-file-wakes-other-disks.md), for about 20 ms in every 2 s. Any short-lived temporary file starts it too.

**Still open.** A write through a link outside the file's volume, or in a pool, that no scan sees waits for the next full scan or read: `cases/content/write_through_unindexed_link_keeps_copy.py`.
In [an experiment](../../experiments/write-detection/probe_write_detection.py), the file's directory got no event for the link, the write or the removal; only a watch on the inode did.
Any file can get a link later, so that would need a watch for each compared file, out of a limit that the user's other programs share. Polling would keep the disk from sleeping.

**Cost.** A `chmod`, or a link that is added or removed, makes all links of a compared file be hashed at once, instead of after the next full scan. Not measured.

**Test.** `HardLinkRewriteTest`.

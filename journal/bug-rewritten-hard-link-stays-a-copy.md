# A rewritten hard link still counted as a copy

**Found by** the simulator: `DISKS` seeds 90005191 and 90020538 on `5ebc067d`.

**Symptom.** A compared file was overwritten with its size and mtime kept. Until the next full scan, its other hard link was reported as a copy of the old bytes.

**Cause.** A write is notified under one name, and `EntryRecorder` queued the others only if the mtime had changed.

**Fix.** When a name is written, renamed, deleted or notified as new, `ScanContext.recheckHardLinks` queues each link on any volume of the device that has a digest or fingerprint and an outdated change stamp.

**Still open.** A write through a link that is in no volume, or that is created and deleted before a pass sees it, waits for the next full scan or read: `cases/content/write_through_unindexed_link_keeps_copy.py` and `HardLinkRewriteTest.writeThroughALinkThatIsRemovedBeforeAScanRenewsTheHashedFile`.
The notification has no inode and goes only to the written name's directory. The alternative, a watch for each compared file, exceeds the inotify limit, since any file can get a link later.

**Cost.** A `chmod`, or a link that is added or removed, makes all links of a compared file be hashed at once, instead of after the next full scan. Not measured.

**Test.** `HardLinkRewriteTest`.

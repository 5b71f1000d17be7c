# A rewritten hard link still counted as a copy

**Found by** the simulator: `DISKS` seeds 90005191 and 90020538 on `5ebc067d`.

**Symptom.** A compared file was overwritten with its size and mtime kept. Until the next full scan, its other hard link was reported as a copy of the old bytes.

**Cause.** A write is notified under one name, and `EntryRecorder` queued the others only if the mtime had changed.

**Fix.** If the file had a digest, the links with an outdated change stamp are queued too.

**Cost.** A `chmod` makes all links of a compared file be hashed at once, instead of after the next full scan. Not measured. A link in another volume still waits for that scan or a read.

**Test.** `HardLinkRewriteTest`.

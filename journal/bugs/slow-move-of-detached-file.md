# A slowly moved file gets the annotations that it was detached from

**Found by** the independent test of the core with real files, as a lead that was then reproduced on real processes. **Open.**

**Symptom.** A, B and C shared a tag. A was detached and given its own, and B was deleted. A was copied to another device, and deleted 2 s later. The target had the shared tag and not A's. Without C, or without the delay, it had only A's.

**Cause.** The target is scanned while A exists, and matches the deleted B. That edge is [withdrawn](detached-backup-blocks-late-move.md) only if the annotations have no other existing file.

**Why it stays.** "Copy C to the target, then delete A" leaves the same disks at every step, and there the target must keep the shared tag: `copiesOfAMovedFileKeepItsTagWhenADetachedBackupIsDeleted` requires it. An earlier version withdrew the edge in both histories, and failed in the simulator.

**Test.** The expected failure `ContraryEvidenceTest.detachedFileThatMovesSlowlyGetsNothingFromADeletedCopyOfAnExistingFile`.

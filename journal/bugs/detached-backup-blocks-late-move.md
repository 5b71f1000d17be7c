# A detached backup kept annotations from following a move

**Found by** the independent test of the identity fixes. Version 0.2.0 did not have it.

**Symptom.** A file had once been detached from its backup. It moved, and the target was scanned over 10 minutes later. Its note stayed missing.

**Cause.** The [veto for detached copies](detached-file-is-reconnected-after-move.md) attributed every such file to the backup, although that had not moved.

**Fix.** For an entry that existed at the detachment, the veto needs the copy to be deleted too.

**Cost.** If that entry is missing and the copy then moves, the target gets its annotations when it is scanned before the copy's deletion. Until then the disk is that of a restore from the backup.
That edge is therefore [provisional](restored-volume-shares-annotations-with-copies.md), and is withdrawn if the copy is deleted within 10 minutes and the annotations have no other existing file.
Without that last condition, `FILES` seed 70089112 on `d1ff9c5b` failed (`copiesOfAMovedFileKeepItsTagWhenADetachedBackupIsDeleted`).
The ctime tells that the target was written after the entry's deletion, which a move never does. Without one, the target must be recorded 10 minutes after it.

**Test.** `ContraryEvidenceTest.detachedBackupDoesNotBlockALateMove`; `detachedBackupThatMovesGetsNothingFromTheDeletedOriginal` shows the withdrawal.

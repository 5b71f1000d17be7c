# A detached backup kept annotations from following a move

**Found by** the independent test of the identity fixes. Version 0.2.0 did not have it.

**Symptom.** A file had once been detached from its backup. It moved, and the target was scanned over 10 minutes later. Its note stayed missing.

**Cause.** The [veto for detached copies](bug-detached-file-is-reconnected-after-move.md) attributed every such file to the backup, although that had not moved.

**Fix.** For an entry that existed at the detachment, the veto needs the copy to be deleted too.

**Cost.** If that entry is missing and the copy then moves, the target gets its annotations when it is scanned before the copy's deletion. Until then the disk is that of a restore from the backup.

**Test.** `ContraryEvidenceTest.detachedBackupDoesNotBlockALateMove`; `detachedBackupThatMovesGetsNothingFromTheDeletedOriginal` shows the cost, and is expected to fail.

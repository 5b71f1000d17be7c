# A subdirectory with copies gets its parent's annotations

**Found by** the review of `97608e41`, on two real devices.

**Symptom.** `trip/print` had copies of most files of the annotated `trip`. It got those annotations when `trip` moved back to a former volume, or when a backup that shared them was deleted.

**Cause.** The fix for [a directory that moves into its backup](directory-moved-into-its-backup.md) took the subdirectory for the deleted directory under a new name.

**Fix.** That fix was reverted.

**Cost.** Its bug is open again.

**Tests.** `SubdirectoryCopiesTest.subdirectoryGetsNoTagWhenABackupIsDeleted` and `subdirectoryGetsNoTagWhenItsParentMovesBack`.

## Open: the first move

The subdirectory also gets them when its parent first moves to another volume, as it did before `97608e41`. `detach` repairs it.

**Cause.** Both directories hold most of the sample. `DirectoryMatcher` rules out a subdirectory only by another member, and the target of the move becomes one in the same round.

**Not tried.** Ruling out a directory under another name if one of its ancestors matches in the same round.

**Test.** The expected failure `SubdirectoryCopiesTest.subdirectoryGetsNoTagWhenItsParentFirstMoves`.

# A volume that was added again left annotations missing

**Found by** the simulator: `DISKS` seeds 140003543 and 140026975 on `da2e4a3d`.

**Symptom.** A volume was removed and added again. An annotated file kept its own annotations, but others that belonged to it were listed as missing.

**Cause.** `ContentMatcher` gives a file only to the sources with the strongest evidence, so that duplicates stay apart. The removed volume's record has the file's inode, and displaces the others.

## A hard link

Seed 140003543. Two hard links were annotated, and the volume was removed before the inode of the second was recorded.

**Fix.** If several live entries have an inode, it does not displace a source of the same volume that has no known inode, but the file's name, directory name, mtime and content.

**Cost.** None measured.

**Test.** `ReaddedVolumeTest.hardLinkWithoutARecordedInodeKeepsItsTag`.

## Open: a move under clock skew

Seed 140026975. A file moved to a device whose clock was two hours behind, and was annotated there. Its volume was added again before the move was matched.
By its timestamps the removed record is an old duplicate, not the target of the move. `missing attach` repairs it.

**Failed attempt.** A removed volume's record displaced no deleted source with the same name and mtime. The seed passed, but two duplicates that had moved together then shared their annotations,
because a new record lacks the former directory that had told them apart: `ReaddedVolumeTest.duplicatesThatMovedTogetherStayApart`. That is worse than a missing annotation, so it was reverted.

**Test.** The expected failure `ReaddedVolumeTest.annotatedTargetOfAMoveGetsTheTagDespiteClockSkew`.

# A moved copy takes the tags of a deleted copy that it was detached from

**Found by** the review of the fixes for moves.

**Symptom.** Between two scans, one of two detached copies is deleted and the other moves to another volume. The moved file then has the tags of both.

**Cause.** By the code, both deleted entries match the target. `MatchVetoes` excludes neither, because both existed at the detachment and the target was written before either deletion was recorded.
`Matches.drainEdges` checks both edges against one snapshot, in which the target is detached from neither.

**Fix.** Of the sources of one round that are detached from each other, only one with stronger evidence gets an edge to a target. With equal evidence none does, and their annotations are listed as missing.

**Still open.** With equal evidence, moving either copy and deleting the other leave the same disks, so no rule can follow the moved one. If a round ends between the two deletions, the copy that was recorded as deleted first matches, as in any move.

**Test.** `ContraryEvidenceTest.moveAndDeletionBetweenTwoScansKeepDetachedCopiesApart` and `cases/identity/moved_detached_copy_takes_tags_of_deleted_copy.py`. `detachedCopyThatMovesWhileTheOtherIsDeletedKeepsItsTag` is expected to fail.

# A moved copy takes the tags of a deleted copy that it was detached from

**Found by** the review of the fixes for moves. It is open.

**Symptom.** Between two scans, one of two detached copies is deleted and the other moves to another volume. The moved file then has the tags of both.

**Cause.** By the code, both deleted entries match the target. `MatchVetoes` excludes neither, because both existed at the detachment and the target was written before either deletion was recorded.
`Matches.drainEdges` checks both edges against one snapshot, in which the target is detached from neither.

**Fix.** None was attempted. One would connect only the likelier of two detached sources, also when they are matched in different rounds.

**Test.** `cases/identity/moved_detached_copy_takes_tags_of_deleted_copy.py`, an expected failure.

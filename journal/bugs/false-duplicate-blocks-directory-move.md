# A directory with a removed value did not follow its move

**Found by** the simulator: `FILES` seed 90002959 and `DISKS` seed 90060475 on `5ebc067d`.

**Symptom.** Its other annotations were missing.

**Cause.** `DuplicateMembers` took another directory with that value for the likelier origin: one that shared a single file, or the first target of two moves.

**Fix.** A duplicate needs most of the sample, and a deleted entry to which the source may have moved is none.

**Cost.** None measured.

**Test.** `ChainedChangesTest`: `directoryThatSharesOneFileDoesNotBlockALaterMatch` and `directoryFollowsTwoMovesThoughTheFirstTargetGotItsRemovedTag`.

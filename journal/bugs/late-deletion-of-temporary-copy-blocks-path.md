# A temporary copy passed for the target of a move

**Found by** the simulator: `DISKS` seed 90048785 on `5ebc067d`.

**Symptom.** On an unwatched volume, a directory was twice replaced with its copy, and its annotations were missing.

**Cause.** The first copy's deletion was recorded after more than 10 s, so the directory counted as moved, and its path as no evidence.

**Fix.** Without notifications, the window of a move applies.

**Cost.** None measured.

**Test.** `ChainedChangesTest.temporaryCopyThatIsDeletedLateIsNoMoveTarget`.

# Annotations stayed at the path after a swap of lookalikes

**Found by** the simulator: `FILES` seed 1069447 on `298e23a`.

**Symptom.** Without birth times, two files with equal names, sizes and mtimes were swapped, and the annotations stayed on the wrong one.

**Cause.** Inode numbers that a mount invents look the same, so `MoveDetector` moved no ID.

**Fix.** In that case, and only for an annotated and hashed file, it hashes both paths. The ID moves if only the new path has the recorded digest. The seed was not replayed.

**Cost.** The scanner waits for those two files. A swap before the first hashing is still not followed.

**Test.** `ContraryEvidenceTest.tagFollowsSwapOfEqualMetadataWithoutBirthTimes`.

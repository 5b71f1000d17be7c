# A swap followed by a rotation shared annotations

**Found by** the simulator: `FILES` seed 90033586 on `5ebc067d`.

**Symptom.** `f` and `d/f` were swapped, and `f` was rotated. The new `f` got the annotations of `d/f`.

**Cause.** `KeptOriginalMatcher` looked for the swap only in the history of the file that has the path now.

**Fix.** It also reads the former positions of the files that have left the path.

**Cost.** The histories of one directory are read for each such match.

**Test.** `ChainedChangesTest.swapFollowedByARotationSharesNothing`.

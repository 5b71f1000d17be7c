# A moved file was not matched by its recorded digest

**Found by** the simulator: `FILES` seeds 90010441 and 90021223 on `5ebc067d`.

**Symptom.** The annotations of a hashed file were missing after a move with a new name.

**Cause.** Four revisions had pushed the hashed version out of the history. Or a restored device had written a bare tombstone, and described the file by the row from its backup.

**Fix.** `Source` uses the last digest if the size has not changed since, and prefers an anchor whose version was hashed after that row.

**Cost.** None measured.

**Test.** `ChainedChangesTest`: `digestOutlastsTheRevisionOfItsVersion` and `restoredDeviceMatchesTheVersionThatItHadHashed`.

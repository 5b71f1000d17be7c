# A backup reclaims a name that another file has held since

**Found by** the simulator: `FILES` seed 70092487 on `d1ff9c5b`.

**Symptom.** `f` is renamed to `f.bak`, another file takes its name and leaves it, and a third is created there within 10 minutes. The third gets the ID and annotations of `f.bak`.

**Cause.** `EntryMatcher.reclaimFromBackup` takes that for the end of a slow save, and does not ask who held the name in between.

**Open.** No fix was tried. `FormerPositions` answers that question for `PathMatcher`.

**Test.** `IdentityLimitsTest.backupDoesNotReclaimANameThatAnotherFileHasHeldSince`, which is expected to fail.

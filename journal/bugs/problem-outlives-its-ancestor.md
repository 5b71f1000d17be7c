# A volume's problem named a directory that no longer existed

**Found by** the simulator: `FILES` seeds 90019464 and 90037172, and `DISKS` seed 90045267, on `5ebc067d`.

**Symptom.** "cannot read it: no such file or directory" stayed until the next full scan.

**Cause.** The retry of a problem examines the first name of its path that has no record. If that name was absent, only its own problem was removed.

**Fix.** An absent name ends the problems below it too.

**Cost.** None.

**Test.** `OutdatedObservationTest.problemEndsWithTheRenameOfAnAncestor`.

# A salvage exhausted a small heap at every start

**Found by** the independent test of the core.

**Symptom.** With 300,000 edits behind a damaged batch, a device with 256 MB exited at each start.

**Cause.** `Salvager` decoded and sorted all changes, and rewrote them in one transaction.

**Fix.** It copies about one batch per commit, and stores the ranges that it has copied in the same commit, so a restart resumes. With the [mirror](../mirrored-store.md), the trigger also needs damage to both copies.

**Cost.** Salvaged edits appear over several commits.

**Test.** `SalvageTest.manyEditsOfOneFileAreSalvagedInBoundedCommitsWithFewProperties`.

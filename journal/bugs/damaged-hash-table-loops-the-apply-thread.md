# The apply thread looped over a damaged hash table

**Found by.** The simulator: `FILES` seed 61004440 never ended.

**How it showed.** After the fault `DAMAGED_IMAGE`, the apply thread stayed in `Dictionary.findIndex`. It was not shown on real processes.

**Cause.** A failed block check only sets a flag, and the read returns the damaged value. The stored hash table of field names then had no empty slot, and only an empty slot ended a probe.
The same held for the table of fingerprints, for the chains of previous rows, siblings, properties and log entries, for the ring of a group of copies, and for walks through directories.

**Fix.** A probe ends after one round. A link of a chain must lead to an earlier element (`BlockVerifier.requireEarlier`). Each step through directories or around a ring checks the flag,
because any order of rows is valid there. All report damage, and the index is rebuilt. `simulate` fails a scenario after `--timeout`, with the stack trace of its thread.

**Cost.** One comparison per link, and one volatile read per directory of a walk. It was not timed alone.

**Test.** `BoundedWalkTest`, `SimulationTest.damagedHashTableIsRebuilt`, `SeedTimeoutTest`.

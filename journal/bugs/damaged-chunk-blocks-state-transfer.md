# A running device never repaired a damaged chunk

**Found by** the independent test of the core.

**Symptom.** A peer's state transfer restarted for ever.

**Cause.** Writing a new checkpoint first scans the old chunks, which threw at the damaged block each time. Trimming the log had the same flaw.

**Fix.** A read, scan or compaction that meets damage continues in the [mirror](../mirrored-store.md), and the damaged copy is replaced while the device runs.

**Cost.** Writes wait while the store is copied.

**Test.** `StoreDamageSweepTest.openStoreReplacesADamagedCopy`, `MirroredKeyValueStoreTest.scanContinuesInTheMirrorAndReplacesTheDamagedCopy`.

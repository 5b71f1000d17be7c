# One bit in a checkpoint lost all unsynced edits

**Found by** the independent test of the core.

**Symptom.** All 4,000 notes of an offline laptop were lost.

**Cause.** The log is trimmed behind a checkpoint even if no peer has confirmed it, and a checkpoint with a damaged chunk is unusable as a whole.

**Fix.** The checkpoint is in the [mirror](../mirrored-store.md) too.

**Cost.** That of the mirror.

**Test.** `StoreDamageSweepTest`, `DamagedStoreTest.replacesOneDamagedCopyWithoutAPeer`.

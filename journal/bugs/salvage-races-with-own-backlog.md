# A salvage ran while the device's own backlog was queued

**Found by** the independent test of the operator's tools.

**Symptom.** 81 of 100 intact notes were lost, although a peer had supplied the damaged batch.

**Cause.** Recovery ended when the peer's vector was covered. The salvage then skipped the queued disk entries, and dropped their annotations.

**Fix.** Recovery continues while an orphaned batch is applicable and queued. With the [mirror](../mirrored-store.md), the trigger also needs damage to both copies.

**Cost.** The device answers only after its own backlog is applied.

**Test.** `SalvageTest.ownBacklogIsAppliedBeforeTheDeviceIsReady`.

# A salvage deleted intact edits whose subject was missing

**Found by** the independent test of the core.

**Symptom.** A peer's batch was damaged. After meeting an outdated peer, or `sync accept-stale`, the device's own note, tag and link on a file of that batch were gone for good.

**Cause.** `Salvager` logged each edit that it could not rewrite, and deleted all orphaned batches, also those of lost devices.

**Fix.** One damaged place no longer causes a salvage, because of the [mirror](../mirrored-store.md). A salvage moves orphaned batches to `OrphanStore`. They are applied under their own IDs if the missing batch arrives, and a deferred edit is copied once its subject exists. Two first attempts failed: applying every original left each salvaged edit twice, so the batches are dropped if all edits were copied; and checking only at each tick let the devices look converged without the edits, so each commit checks.

**Cost.** Batches whose gap is never filled stay in the store, and the device's own are decoded once per start.

**Test.** `SalvageTest.editOfAMissingFileWaitsForItAcrossRestarts` and `orphanedBatchOfALostDeviceIsAppliedWhenAPeerFillsTheGap`.

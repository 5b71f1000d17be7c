# A damaged key made a start replace the intact mirror

**Found by** the independent test of the release's procedures.

**Symptom.** `serve` was refused for a damaged `device.key`, but first replaced `store-mirror/`. Once the key was restored, `status` reported damage to the store.

**Cause.** The key was awaited inside the [check of the mirror's owner](foreign-mirror-overwrites-restored-store.md), where its error counted as damage to that copy.

**Fix.** The key is loaded before the store is opened.

**Cost.** Those two steps of a start no longer overlap.

**Test.** `DamagedStoreTest.damagedKeyReplacesNoCopy`.

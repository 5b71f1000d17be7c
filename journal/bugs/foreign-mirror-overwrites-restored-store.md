# Another device's mirror overwrote a restored store

**Found by** the review of the store's and the backups' fixes.

**Symptom.** A new installation was started once. The entries of a backup of 0.2.0, which has no `store-mirror/`, then replaced those of its state directory. The restored volumes and edits were gone without a warning, and the tree listed the other installation. 0.2.0 restores such a backup whole.

**Cause.** A start copied the store with the higher version over the other, whoever had written it.

**Fix.** The store records the ID of its device. A start renames a mirror with another ID to `store-mirror.abandoned-*`, so a salvage does not read it either. A newer mirror of the same device still wins over a restored `store/`, which loses nothing.

**Cost.** One key.

**Test.** `DamagedStoreTest.ignoresTheMirrorOfAnotherDeviceAfterARestore`.

# A restored device served its old state although a bundle proved the rollback

**Found by.** The independent test of the store and of restores.

**How it showed.** A laptop was restored with no peer in reach. It refused its own bundle on the travel drive for a missing base, but stayed `ready` and listed the older tree.

**Cause.** Only a peer's hello counted as evidence of a rollback. A refused bundle was dropped before the engine saw it.

**Fix.** A missing base that this device exported or confirmed starts a recovery. Each base counts once, also across restarts, so that the drive's retries do not undo `sync accept-stale`.
A recovering device does not scan, so the import itself now writes the request for a complete bundle. Refused bundles are retried when the recovery ends.

**Cost.** Availability: such a device answers `replica_behind` until a peer, a complete bundle or `sync accept-stale`. The store has one more local key, which older builds ignore.

**Test.** `BundleExchangeTest`: `suppliesARestoredDeviceWithACompleteBundle`, `repeatedBundleDoesNotUndoAcceptStale` and `restoredDeviceImportsItsOwnBundleOnceAPeerHasSuppliedTheBase`.

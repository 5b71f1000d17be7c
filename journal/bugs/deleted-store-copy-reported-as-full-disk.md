# A copy of the store that was deleted while running was not replaced

**Found by** the review of the store's and the backups' fixes.

**Symptom.** After `store-mirror/` was deleted under a running device, `verify` advised freeing space, and the device went on with one copy.

**Cause.** An open RocksDB reports a missing table file as an I/O error.

**Fix.** That error counts as damage, so the copy is replaced.

**Cost.** None.

**Test.** `DamagedStoreTest.replacesACopyThatIsDeletedWhileRunning`.

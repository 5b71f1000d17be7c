# Local state outlived its abandoned commit

**Found by** the independent test of the core.

**Symptom.** After one failed fsync, a phone's repeated edit got 200 and was on no device.

**Cause.** Reopening RocksDB replayed the failed write. The next commit deleted its batches but not its receipt. Invitations, baselines and attached volumes had the same flaw.

**Fix.** `MirroredKeyValueStore` remembers the previous value of every key of a failed write. Reads return those, and the next write restores them atomically, for every caller.

**Cost.** One read per key after a failure.

**Test.** `MirroredKeyValueStoreTest.localStateDoesNotOutliveItsAbandonedCommit` and `bothCopiesHoldExactlyTheSuccessfulWrites`.

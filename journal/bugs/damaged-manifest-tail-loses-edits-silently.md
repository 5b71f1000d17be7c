# A damaged length in the manifest lost edits with no report

**Found by** the independent test of the operator's tools.

**Symptom.** 332 of 400 edits were lost, and `verify` passed.

**Cause.** RocksDB took the record for a torn tail and deleted the table file that it named. Only the last sequence number was checked, which the newer write-ahead log supplied.

**Fix.** The log must continue the tables' last sequence number without a gap. The copy is otherwise damaged, and is replaced from the [mirror](../mirrored-store.md).

**Cost.** None known.

**Test.** `RocksKeyValueStoreTest.refusesAManifestThatLostAFlushBeforeTheCurrentLog`, `StoreDamageSweepTest`.

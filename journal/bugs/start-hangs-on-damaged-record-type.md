# A damaged record type made every start hang

**Found by** the independent test of the operator's tools.

**Symptom.** `serve` spun on one core with no message.

**Cause.** RocksDB's log reader loops on a recyclable record type in a file that is not recycled.

**Fix.** `RocksLogReader` checks the manifest and the write-ahead log first, and RocksDB never sees such a record, in a salvage either.

**Cost.** None known.

**Test.** `RocksKeyValueStoreTest.refusesAndSalvagesARecordWithARecyclableType`.

# A missing unsynced page counted as damage

**Found by** the independent test of the core.

**Symptom.** After an emulated power loss the device refused to list offline, and the salvage lost its saved notes.

**Cause.** `RocksLogReader` took any invalid record before a valid one for damage, although a power loss may keep any subset of the unsynced pages. A mirror alone does not help: one power loss hits both copies.

**Fix.** The log is followed by sequence numbers up to its first gap. If that prefix reaches the number in `SYNCED`, the rest is cut off before RocksDB reads it.

**Cost.** None known.

**Test.** `RocksKeyValueStoreTest.toleratesMissingUnsyncedPagesBeforePersistedOnes`.

# One bit in the write-ahead log or manifest discarded every table file

**Found by** the independent test of the core.

**Symptom.** 0 of 2,000 undamaged notes remained, and the volume was no longer attached.

**Cause.** When RocksDB refused to open the store, `RocksSalvager` copied no table file, so the checkpoint and all local state were dropped.

**Fix.** The damaged copy is replaced from the [mirror](../mirrored-store.md). If both are damaged, `RocksSalvager` opens the tables without the log, or else reads them one by one.

**Cost.** That of the mirror. Without a manifest, a salvage can bring back deleted local entries.

**Test.** `StoreDamageSweepTest`, `RocksKeyValueStoreTest.salvagesTheTablesOfAStoreThatCannotBeOpened`, and `DamagedStoreTest` for volumes and pins.

# One unreadable auxiliary file of one store copy stopped the device

**Found by** the independent test of the store.

**Symptom.** With a damaged inode of `store-mirror/IDENTITY`, `serve` exited at every start. With one of `LOG` or `LOCK`, every write got "the disk is full". The other copy was intact.

**Cause.** RocksDB reports these as I/O errors, which `RocksKeyValueStore` took for a disk that refuses writes.

**Fix.** Before a copy opens, one byte of each of its files is read. An error that indicates damage has the copy replaced.

**Rejected.** Taking every `EIO` of the opening for damage: a disk that only fails its writes must stay readable.

**Cost.** One read per file at each start.

**Test.** `StoreDamageSweepTest.unreadableAuxiliaryFileReplacesItsCopy`.

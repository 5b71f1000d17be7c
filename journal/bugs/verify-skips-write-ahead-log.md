# `verify` did not read the write-ahead log

**Found by** the independent test of the store.

**Symptom.** `verify` passed with a damaged log, manifest or `CURRENT`, even in both copies. A kill then lost a saved note.

**Cause.** RocksDB verifies only table files, and the newest entries are read from memory.

**Fix.** `verify` runs the check of a start on the open store's files. A damaged copy is replaced from the other one, whose newest entries are still in memory.

**Rejected.** Reopening each copy: with both logs damaged, that would discard the last intact entries.

**Cost.** `verify` also reads up to 12 MiB of logs per copy.

**Test.** `StoreDamageSweepTest.verificationRepairsTheLogsOfAnOpenStore` and `verificationFindsNoDamageDuringFlushes`.

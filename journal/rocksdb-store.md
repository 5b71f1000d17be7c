# The RocksDB store: durability, damage and start-up

Figures: two cores of a shared 32-core virtual machine, ext4, JDK 25, throwaway programs.

## A torn tail against a corrupt log

A crash may tear the end of the write-ahead log, and that must not stop the device. Damage before the end removes
acknowledged changes, and that must never go unnoticed.

| Option | Problem |
|---|---|
| `PointInTimeRecovery` alone | Stops silently at the first invalid record, wherever it is |
| `AbsoluteConsistency` | Refuses a torn tail |
| `TolerateCorruptedTailRecords` | A heuristic that, by its documentation, cannot tell an incomplete write from corruption at the tail. A zeroed sector looks like preallocation, and a damaged length like truncation. Not run |
| **Own check, then `PointInTimeRecovery`** | A log is corrupt if a valid record follows an invalid one. It needs the record format, about 100 lines |

`RocksKeyValueStoreTest` has three torn and five corrupt logs.

## Damage to the last synced record

The check above needs a valid record after the damage. With the last record of a crash image flipped, zeroed or cut, the store opened
without a word and without its last acknowledged write. So did one whose manifest had lost its last flush.

| Option | Problem |
|---|---|
| An unsynced marker record after each synced one | It shares a sector with the record, and is cut off with it |
| A second fsync | Doubles the commit |
| **The last synced sequence number in another file, written after the fsync and synced a second later** | Never too high, so a torn tail opens silently. Blind only to damage that coincides with a power loss within that second |

RocksDB's latest sequence number can include another thread's unsynced write, so writes take a lock; RocksDB serializes them anyway.
The comparison opens the database read-only, because recovery deletes the log that salvage needs. Salvage searches a damaged record for
batches, which have their own checksums. A change whose own batch is damaged is reported and lost.

The cost is within the noise. 4,000 synced writes of 100 bytes, then reopening at 100 MB, on six cores with a shared disk, old and new alternating:

| | p50, µs | p99, µs | Reopen, ms |
|---|---|---|---|
| Before | 274, 288, 259 | 1,084, 629, 937 | 24, 32, 27 |
| With the file | 297, 278, 244 | 1,398, 744, 534 | 28, 30, 36 |

## Salvage

Wrong guess: that `SkipAnyCorruptedRecords` loses only the damaged record. With one flipped bit it dropped the
rest of the 32 KiB block, which held five changes that no peer had (`DamagedStoreTest.recoversFromCorruptLogRecord`
failed). Salvage now replays every intact record itself. For the same reason it reads change batches out of table
files without the block checksums: each batch has its own.

Salvage can bring back an older value, so it drops invitations and client tokens. The members and retirements are
also kept in the `identity` file; otherwise a founder that lost its member records would refuse every peer that
could repair it.

## Full disk

The Java binding has no `Resume()`, so the first write after a failure reopens the database, once there is room
for a copy of the log, and falls back to read-only. Reopening needs every iterator closed, and visitors may write,
so scans read pages and hold no lock while they visit.

## Synced writes

2,000 writes of 100 bytes, two runs.

| | p50 | p99 |
|---|---|---|
| This store | 333, 280 µs | 682, 485 µs |
| Append and `fdatasync` | 300, 281 µs | 847, 535 µs |
| Overwrite and `fdatasync` | 197, 202 µs | 339, 415 µs |

The store is at the limit of an appended file. Recycling log files could gain 0.1 ms of a 10 ms budget, but leaves
old records after the tail, which defeats the check above. Not taken.

100 MB in synced 50 KB values took 1.4 and 1.5 s and 97 MiB of disk; the process's anonymous memory grew by 24 and
23 MB, the JVM's own growth included. Reopening with a check of every checksum took 34 and 32 ms (warm cache), so
every start does it.

## Loading the native library

| Loader | Three runs | After `kill -9` |
|---|---|---|
| RocksDB's own | 246, 253, 241 ms | Leaves a 17 MB temporary file |
| Cached copy | 122, 146, 131 ms | Nothing |
| Cached copy, `ROCKSDB_MUSL_LIBC=false` | 58, 52, 60 ms | Nothing |

The variable skips RocksDB's run-time detection of the C library.

## Later changes

"A valid record after an invalid one" was the wrong test: see [the missing unsynced page](bugs/power-loss-during-checkpoint-loses-saved-edits.md). It now applies only without a readable `SYNCED`.
The store is also [kept twice](mirrored-store.md), which pays the second fsync that was rejected above.

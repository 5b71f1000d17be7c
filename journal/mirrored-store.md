# The store is kept twice

**Problem.** Independent tests found ten ways in which one damaged place lost saved edits, or stopped a device. Each was a gap in
reconstructing a store from its remains. A batch that only one device held was lost by design, and so were pins and attached volumes.

| Option (only the last was built) | Verdict |
|---|---|
| Keep the device's unconfirmed batches in a second, append-only file | A household of one device confirms nothing, so the file needs a second checkpoint as its bound. It covers neither local state, nor the peers' batches on which the edits depend, nor the unsynced edits in a checkpoint of version 0.2.0 |
| Parity for RocksDB's files | RocksDB creates and appends to them on its own threads, with no hook in Java |
| **A second RocksDB that takes every write** | One rule for all keys. After damage the device needs no peer and no salvage |

Each write also stores a version number. A crash between the two writes, or a power loss, leaves different versions, and the next start writes the
differences to the older copy. This also finds a last write whose damage looks like a torn tail. A damaged copy is rebuilt in a new directory and
then swapped in, so damage to both copies still leaves both for a [salvage](salvaged-edits.md), which reads their union.

A write fails unless both copies take it. Continuing with one would let a later repair choose an outdated copy, with no way to tell.

## Cost

1,000 synced writes of 100 bytes, then a store of 100 MB; a 32-core virtual machine at a load of 40, single and mirrored alternating.

| | p50, µs | p99, µs | Reopen, ms | Rebuild one copy, ms |
|---|---|---|---|---|
| One copy | 624, 315, 275 | 1,817, 1,147, 1,333 | 41, 27, 29 | |
| Mirrored | 843, 601, 780 | 1,918, 1,824, 3,151 | 80, 63, 59 | 587, 416, 422 |

The store's disk space, written bytes and RocksDB's buffers double; the index and the cache do not. The two fsyncs run in sequence. A spinning disk was not measured.

## Test

`StoreDamageSweepTest` deletes each file of either copy, and flips a bit in, zeroes, randomizes and truncates at each of its regions. Both copies must then
hold every entry. The build uses 3 regions per file; one run with `-Dsweep.regions=100` passed too.

## What remains

- A batch that is damaged in both copies, and that no peer holds, is lost. So is an annotation of a file whose own entry lies behind that batch.
- If a running device meets damage in both copies, it refuses writes until a restart salvages them.
- The mirror is verified at each start, by `verify`, and by compactions. An idle device does not read it.

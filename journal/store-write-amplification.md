# What a first crawl writes

**Problem.** A device wrote 1.3 GB for 3 million files and 25.7 GB for 30 million, 17 GB of them in RocksDB's compactions.

**Cause.** Every write also sets the mirror's version, so each flush spans all key spaces and overlaps the whole first level of 64 MB.

A program replayed the crawl's pattern on one copy: batches in three streams, baselines, and a checkpoint and a trim whenever the log has doubled. It puts 71 MB for 3 million files and 912 MB for 30 million, which the log and the flush write twice at least.

| Options | Written at 3 million, MB | At 30 million |
|---|---|---|
| As before | 335 | 4,822 |
| Universal compaction | 242 | 4,176 |
| Files split by their first two key bytes | 328 | 5,720 |
| A first level of 8 MB, files of 4 MB | | 3,853 |
| **That, and files split by key space** | | **3,474** |
| That, split by two bytes | 260 | 3,134; but up to 256 files per compaction of an aged log |
| Blob files | 160 | 1,853; 725 MB remain for 405 MB of data, without their garbage collection |

The smaller first level came first. On real processes at 30 million files it took the NAS from 33.6 to 25.5 GB, up to some minutes after its first compaction. RocksDB's compactions were still 10.2 GB of that, and its flushes 4.0 GB.

## Blob files, and no checkpoints during a crawl

Blob files had been rejected because `verifyChecksum` does not read them, and the salvage read only tables. Verification now iterates over the values and checks each file's header and footer, and `RocksBlobFiles` parses the files for a salvage.
They begin once the tables reach 32 MB, so a small store keeps the files that older releases wrote. `BlobFilesTest` damages them.

A crawl also wrote checkpoints of 54, 134 and 328 MB, each as large as the log that it replaced. A checkpoint is now urgent only if the log is twice as large as the next checkpoint would be.

With both changes, which were not measured apart, the NAS of `bench t6 --devices 2 --files 30000000` wrote, in one run:

| Until | GB |
|---|---|
| Both devices list every file and capture date | 13.9 |
| Its first checkpoint, of 344 MB | 15.6 |
| Its first compaction | **18.0** (25.5 before) |

In a household of three, with the larger index of [pages-at-scale.md](pages-at-scale.md), the NAS had written 19.3 GB at 30 million files after the same jobs, and 1.75 and 1.91 GB in two runs at 3 million: **10 to 11 times as much for 10 times the files**.

## Incremental checkpoints were not built

A chunk codes IDs as ordinals in its manifest's table of streams and refers to hashes in earlier chunks, so reusing one changes the transfer protocol. [`experiments/checkpoint-parts`](../experiments/checkpoint-parts) counts what that could save:
in the store of `bench t14 --files 200000`, the 9,615 changes after the last checkpoint touch 62 of its 64 chunks. Those are random edits, and too few to make a checkpoint due.
A first crawl writes one checkpoint, which has no predecessor to reuse.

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

Blob files write least, but `verifyChecksum` does not read them, and the salvage reads only tables, so damage to a batch would be found later and repaired less often.

On real processes at 30 million files, the NAS wrote 33.6 GB before and 25.5 GB after, in one run each, up to some minutes after its first compaction. RocksDB's compactions are still 10.2 GB of that and its flushes 4.0 GB, so the growth is not yet linear.
`reclaimSpace` compacts the whole store after each checkpoint; compacting only the deleted ranges was not tried.

**Incremental checkpoints were not built.** A chunk codes IDs as ordinals in its manifest's table of streams and refers to hashes in earlier chunks, so reusing one changes the transfer protocol.
It would also gain little. A checkpoint is due when a fifth of the records have changed, which touches nearly every chunk of 8,192, and those of a first crawl form a geometric series: 54, 134 and 328 MB.

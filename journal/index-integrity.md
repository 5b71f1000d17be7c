# Index integrity

**Problem.** One flipped bit of a name in a running phone's `index/*.page` became permanent. A checkpoint is written from the index and gets
fresh checksums, the log is then trimmed, and the digest covered only revision IDs, so `verify` passed and new devices received the wrong name.

| Option | Result |
|---|---|
| Write checkpoints from the store | Not built: it needs a second index per checkpoint, and leaves the other exit open. The scanner and the editor copy parts of a row into new changes |
| Checksums of pages alone | Cover every column, history and derived ones included, but cannot be checked per read |
| A digest of values alone | Replacing a row must subtract its hash, which would read about eight columns on the apply thread |
| **Both, with a 32-bit hash per row** | The hash is computed on the decoding threads. It verifies each decoded revision, and the apply thread reads one more column |

Cost, at 3 million files and 600,000 edits in memory, alternating with `3b34ae3` on a machine with other load:

| | Before | After |
|---|---|---|
| Replay of the log, ms (median of 5, three runs) | 1,251; 1,297; 948 | 1,378; 1,205; 1,784 |
| Decoding every record, ms | 2,737; 2,433; 2,663 | 2,986; 2,974; 3,274 |
| Verifying every page, ms | | 28; 31; 32 |

The replay figures are too noisy to give a ratio. The index grows by 4 bytes per row.

**Responses.** With a scrub alone, a device listed a damaged name for up to 50 minutes. Each returned row is now compared with its hash.
The median idle first page of `ListingBenchmark 500000`, in three alternating runs at a load average near 60, took 1.13, 1.14 and 0.87 ms without the check, and 1.18, 1.15 and 0.92 ms with it.
The further page faults on a phone whose index exceeds its page cache were not measured.

**Scrubbing.** Sorting and rules read single columns, so damage could still misplace or omit an entry for those 50 minutes, and an idle device swept its index for nobody.
A scrub now follows a client's read, and then pauses for 100 times its own duration: 3 s at 30 ms, and longer on a phone that reads from flash. Link arrays had no check at all; each of their pages now has a sum.

**Peers that differ.** Two consistent stores can hold different values under one revision ID, such as after the fault above. A vote fails in a
household of two, and the author may be the damaged side, so neither side overwrites the other. Both values are written as concurrent changes.

**Wrong guesses.**
- Throwing from the decoder was not enough. The apply thread decodes the household's records lazily, so a damaged one ended the process. They are now decoded before a snapshot is published, where a rebuild is possible.
- Compaction copies columns into pages with new checksums, so it must verify its source after copying, not before.

## Blocks

**Problem.** Between scrubs, damage could omit or misplace an entry in a sort or a known rule, and each new rule verified the whole index on one thread.

| Option | Verdict |
|---|---|
| Mark each block that is read, and verify the marked ones before an answer | Not built. It verifies after the read, but a request would wait for all that a rescan or a backlog has marked |
| Verify a block at most once per 100 ms | Not built. It leaves a time window |
| Throw from the read | Not built. Every column read on the apply thread would be a new way to end the process |
| One epoch for all threads, which each task advances | Built first. A client's requests made the apply thread verify again and again: on 2 cores, 300,000 changes took 4.6 to 5.4 s instead of 2.3 to 2.6 |
| **Verify a block unless that was done since the reader's task started, and set a flag** | A read costs one comparison. The flag is checked before a page or a response leaves |

A block has 1 KB, and 8 bytes on the heap for its checksum and epoch: 0.8% of the index. A page of 200 scattered rows reads up to 4,000 blocks, which is why they are not 4 KB.
The flag is shared, because a request can use what maintenance has derived from a damaged block. The hash table of fingerprints had no checksum, and is now a link array.
Keeping the check out of line with `dontinline` changed nothing measurable. Its cost is mostly the 16 cache lines of a block that a scattered read would not have loaded.
Damage between a block's check and its read in the same task is found by the next task that reads the block, or by the scrub.

`BlockVerificationTest` fails within 8 flips of each seed if a block's check is removed.

**Cost and gain**, by `ListingBenchmark 3000000`. The first two columns are three alternating runs on 2 cores of an idle machine. The last two are single runs side by side at a load average of 44.

| ms | Before | One epoch | Before, loaded | An epoch per task, loaded |
|---|---|---|---|---|
| A new search for `kind:photo`, median | 48 to 51 | 14 to 16 | | |
| A new search for a word, median | 53 to 54 | 22 to 26 | | |
| The first page of a large folder, median | 7.8 to 10.2 | 11.1 to 12.7 | 11.2 | 15.4 and 17.7 |
| 300,000 scattered local changes beside a client | 2,257 to 2,591 | 4,551 to 5,423 | 2,552 | 3,922 and 4,858 |
| Iterating 1 million entries | 2,726 to 2,834 | 5,005 to 5,353 | 4,057 | 5,186 and 6,259 |

So new searches are two to three times faster, and pages and scattered local commits are slower by a third or more. A replicated backlog is one task, and was not timed.
The next step is to verify a batch of rows per column instead of each value, and to let the apply thread rely on the row hashes that it already checks.

## Refusals and deltas

`FILES` seeds 330000017 and 330002044 and `DISKS` seed 330000755 failed with "no entry named" on a damaged index. The read had set the flag, and the API replaces such a refusal with `damaged_data`; the simulator's client did not.
It now makes the same check. A phone's delta did lack it, because it is a POST: a damaged column of kinds reached the page. `DamagedDeltaTest` has both.

## Rows and lines

A revision is now read without verifying its 14 blocks, since its hash covers the same values with 32 bits and without an interval, and an entry is built from that revision instead of a second read.
A page's check for clashing names probed every segment for each name, and verified two blocks for each probe: a seventh of a page's samples. A bucket is now one cache line with its own checksum, for 1.8 more bytes per row.

[Commits gained about 8%](derived-indexes.md). The wrong guess was that pages would gain as much: they did not change measurably. A fifth of a page's samples still verify blocks, for the binary searches in the segments' orders, whose keys no hash covers.
Blocks of 256 bytes would cut that, but their checksums and epochs would take 3% of the index on the heap, which a small device lacks at 30 million files.

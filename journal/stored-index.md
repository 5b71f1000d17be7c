# An index that is stored whole

This continues [index-image.md](index-image.md) and [sealed-pages.md](sealed-pages.md). Unless it says otherwise, a figure is from one run on a shared machine at a load of 60 to 170 on 32 cores, so its bytes are reliable and its times are not.

**Problem.** At 30 million files a small device died while compacting, because each page was a mapping. A start read every page and both copies of the store, and computed the link arrays. Every new build, and every checkpoint that was newer than the image, cost a rebuild.

## Lucene

[`experiments/lucene-segments`](../experiments/lucene-segments): 3 million records on one thread in a cold JVM, three alternating runs. Lucene keeps only winners and publishes no reader per batch, which favours it.

| Seconds | Lucene 10.6 | Columns |
|---|---|---|
| Load | 14.7, 19.0, 20.3 | 3.1, 3.3, 8.1 |
| 300,000 renames, saved | 5.1, 6.0, 7.6 | 2.0, 2.0, 4.5 |
| Open, and 200 lookups | 1.7, 1.9, 2.1 | 0.9, 0.9, 3.0 |
| Files, MB | 131 | 150, with the replaced rows |

Lucene would bring tiered merges, but it verifies a file only as a whole, and the headline would pay for its updates. The columns stayed.

## Mappings

| Option | Verdict |
|---|---|
| Larger pages | Moves the limit, and brings back the [paging](phone-paging.md) of small devices |
| One file for a segment of every column | Columns fill at different rates, so most files would stay open |
| **One file for 64 pages of one column** | Its addresses are reserved at once. A sealed page is mapped at its offset, and a full file again as a whole, because Linux merges no mappings of separate descriptors |

Small files had limited the read-ahead. A small device now uses `MADV_RANDOM`, and `MADV_WILLNEED` for a page whose first block it verifies, which is how a scan enters one. That was not measured under a memory cap.
The unnamed files of arrays that change in place grow with their total.

**Wrong guess:** that mappings were the only limit. With them fixed, the small device ran out of heap at 30 million files: 75 MB were the headers of packed blocks, in arrays that doubled.
The headers are now a column too, so a start no longer decodes them. The benchmark's synthetic volumes take another 65 MB of that heap.

## Link arrays

| Option | Verdict |
|---|---|
| Store them as they are | 15 bytes per record with every image |
| Store them rarely, and replay the rows since | A start stays linear in some threshold, with cold code |
| **Append the changed pages to a packed column** | A value is stored as its distance from its index, so runs take no bits. A page is decoded when it is first written. Values only grow, so the last one written tells whether a page has changed, and a value beyond the snapshot leads back to the one in it |

## Verification

The manifest has the checksum of each block, so a mapped page needs no first read. Pages that were not synced are still verified at the start, since a power loss can have changed them.
An image or store of up to 16 MB is verified whole: that takes milliseconds, and keeps what the simulator checks.
Everything else is verified when it is read, and all of it in the background after a few seconds. Damage that a start meets makes it start again with every check, and a failure of the apply thread deletes the image.

`ImageFormatTest` replaces the build's identity: it pins the checksum of an image with every extension of up to three characters. It cannot see a change that affects no such name.

A profile of the start also showed the [witness](rollback-evidence.md) waiting for the scanner's baselines, and the decoder being loaded to replay one batch after a clean stop. Both are gone.
**Wrong guess:** that the time in `Dictionary.readFrom` went to hashing the field names. Their table is now stored, and the time stayed; it is probably the linking of the first system call.

## Measurements

One device alone, after a clean stop, at 3.3 million files; three alternating starts at a load of 65 to 94. The newer build has other changes too, and no change was timed by itself.

| Seconds | `54846531` | With this design |
|---|---|---|
| Laptop: listening | 3.30, 3.43, 2.86 | 2.08, 1.90, 2.14 |
| Laptop: first page of a rule folder | 4.72, 4.79, 4.22 | 3.40, 3.20, 3.55 |
| Heap of 256 MB: listening | 3.40, 3.99, 3.98 | 3.23, 2.91, 3.31 |
| Heap of 256 MB: first page | 5.56, 6.65, 6.69 | 5.24, 6.16, 7.68 |

At 30 million files, a heap of 256 MB listened after 2.3 s and had its first page after 9.7 s; on the laptop the rest was the classification of clutter. Its compaction took 409 s, and it then had 5,000 mappings.
`status` waited for 17 s while the laptop loaded its baselines; it now reads counts that need no lock.

[`experiments/maintenance-kills`](../experiments/maintenance-kills) killed that device once during a checkpoint and once during a compaction. After each start, about 90 random pages equalled those of a peer.
The script then took the compaction's sorting for idleness and called `verify`, whose third index exhausted the heap. No kill hit an image.

`verify` now compares one range of subjects at a time, with as many records as a 64th of the heap has bytes. It decodes the store once per range, so a small device takes longer instead of failing.

The script was then run unchanged on a household of three with 30 million files, once for each row. Each start was followed by 81 to 105 random pages, all equal to the NAS's, and `verify` found nothing.

| Device | Kills during an image, a checkpoint, a compaction | `verify`, on a busy machine |
|---|---|---|
| 256 MB and 2 cores, while the household compared files | 2, 2, 2 | About 11 minutes |
| 2 GB and 4 cores, while the household compared files | None: no job started within the script's 30 s | Under 4 minutes |
| The same, after the synthetic files had been made unreadable | 2, 2, 2 | Not timed |

**Wrong guess:** that this had fixed the small device. The script had again taken a pause for idleness, so no compaction had finished there. In later runs, `verify` beside a compaction still exhausted the heap, and so did the image that follows a compaction.

| In the heap dump of the latter | MB | Now |
|---|---|---|
| The benchmark's synthetic volume | 62 | |
| Checksums and epochs of the blocks of both tables | 62 | |
| Epochs of packed blocks | 23 | At most 2% of the heap; later blocks use the epochs of their bytes |
| The image's copy of the checksums | 12 | Off-heap |

`verify` and a compaction also wait for each other now. In one run with the two savings, the device compacted in 314 s, went on past the time of the earlier failure, listed 90 pages as the NAS did, and passed `verify` in 181 s.
Its heap peaked at 228 of 256 MB after a full collection, so 30 million files are near that heap's limit. The kills were not repeated after these changes.

## Deleted files

**Problem.** A deleted file kept 45 to 90 bytes on every device.

| Option | Verdict |
|---|---|
| A bit per file | Not built. Whether a deletion beats a concurrent revision depends on its timestamp, a return from the trash names its ID, and phones find deletions by their revisions. Equal results without those need another winner rule, which would change what released stores show |
| Tombstones outside the table | Every reader of rows would have to know them |
| **Compaction moves them to the front** | Their blocks then have no bits in most columns. They get no entry in the sort orders, their derived columns are holes in the files, and their rows keep 8 bits of the hash. Nothing is forgotten, so no result can change |

500,000 deleted files take 4.0 MB in the image and 0.85 MB in each copy of the store: 11 bytes each. The target of 20 MB for 4.5 million is missed; the store alone needs 15 MB.

**Wrong guesses.** Deleted directories still need their place in the sort orders, because live children keep them listed. And half of what remained was the files of a replaced table, which waited for a garbage collection; each image now deletes them.

## Not built: tiered merges

Compaction still copies the whole table. Rows are numbered densely across segments, and every derived structure and cursor relies on that; [sealed-pages.md](sealed-pages.md#compacting-one-segment-at-a-time-was-not-built) has the estimates.
Its cost per change is constant, because it starts at a third of the records. At 30 million files one compaction wrote 2.4 GB, an eighth of [a first crawl](store-write-amplification.md), and it would be needed in any design:
capture dates replace rows in every segment that has photos. Tiers gained more where a page's cost grew with the number of segments, so [the tables of names](pages-at-scale.md) have them.

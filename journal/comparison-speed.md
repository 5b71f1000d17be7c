# The speed of comparing copies

## Problem

Among 2.8 million real files, the comparison had not ended after 32 minutes. A processor profile showed `ComparisonQueue.searchRows` above hashing, and an open phone received about 1 GB an hour.
With 22,000 small files it took 4 minutes, so the client check had been relaxed around it.

The question for a larger machine: how far is the comparison from plain reading and hashing of the same files, warm and cold?

`experiments/comparison-speed` creates 600,000 files of 100 to 4,000 bytes on ext4, of which a quarter have a copy and all are nominated. The limit is `sha256sum` of all of them on one thread.
The figures are from three cores of a shared 32-core virtual machine, whose other load varied. Each is one run. Every finished run found the 76,683 groups and the redundant bytes that `sha256sum` gives.

| Build | Page cache | Time | CPU-seconds | `sha256sum` in the adjacent run |
|---|---|---|---|---|
| `a5317254`, with a phone, 200 rules and a save every second | Warm | 69,500 files in 240 s, so about 35 minutes | 71 so far | |
| Batches, incremental searches and no flush for each file | Warm | 54.5 s | 63 | 15.3 s, 14.8 CPU-seconds |
| The same, with that phone | Warm | 71.1 s | 87 | |
| Three tasks | Warm | 39.6 s | 62 | 27.7 s, 20.1 CPU-seconds |
| The same | Cold | 64.3 s | 88 | 109.8 s, 46.0 CPU-seconds |
| Also dropping the pages | Warm | 38.3 s | 78 | 22.2 s, 20.3 CPU-seconds |
| The same, with that phone | Cold | 144.2 s | 170 | |

So it takes 1.4 to 1.7 times the limit beside it when warm, and 2.5 times the best `sha256sum`. Cold, it is faster than one thread. It uses 2 to 4 times the processor time.
2.8 million files were not run here. What remains is about 27 system calls for each file against 4, of which the inotify watch on each opened inode is the largest, and recording the results.

## Where the time went

**The profile misled.** The comparer was mostly waiting, which a processor profile does not show.

| Cause | Evidence | Change |
|---|---|---|
| Each open called `fdatasync`, which flushes the disk's cache on ext4 even for a clean file | After the next row's change, 9 of 10 samples in system calls. 100,000 files: 36,000 in 100 s, and without it all in 96 s on a starved machine | `ReadDurability` |
| Seven changes of thread for each file | That machine: 37,000 files in 240 s before, beside a phone, and 36,000 in 100 s after | `BatchReader` |
| A search read all sizes up to five times, and all links of the groups | The profile | It reads the sizes once, and the changed links. It is now 4% of the Java samples. Not measured alone |

`identical_files_cause_restart_loop.py`, which had taken 1,174 s under load, took 277 s on three cores. Its 900,000 files had each cost a flush. Grouping was not timed by itself.

### The flush

A read syncs its file so that a power loss cannot zero hashed bytes, and so that a later write through a mapping changes the ctime.

| Option | Result |
|---|---|
| No flush for a file whose ctime is old | Rests on the kernel's write-back settings, and does not help a disk that has just been filled |
| One `syncfs` before each commit | Exact, but it forces out other programs' writes every second, and a slow one makes the disk count as blocked |
| Many flushes at once | They merge, but it takes dozens of threads |
| **After 256 flushes, one `syncfs` in the background.** A file that was written before its start needs only `sync_file_range` | Chosen. Nothing waits for it, and backups gain too |

It assumes that one `write` call takes at most 1 s and a further second for each megabyte. After a slower one that spans the sync, the bytes are still written before they are read, but not flushed.

### Nomination

2.56 of 2.83 million files were nominated, because small files have few sizes. No fewer will do: two files of one size and kind can be copies under any names and mtimes, and only reading tells.
A search still coalesces changes for 20 times its duration. An index of sizes would end that, for about 8 bytes a file on every device.

## Phones

A commit changed the tree's digest, so the page synced every second. One new group then resent all values of two blocks, with the members of every rule folder.

| Change | Effect |
|---|---|
| `EventCoalescer`: fingerprints cause an event every 15 s if they have formed a group, and otherwise when they pause | The whole comparison costs 4 syncs and 1.34 MB, beside a first sync of 12.1 MB |
| `BytePatch`: a block's values are sent as the difference from those that the phone holds | With a save every second, 9.0 and 20.2 MB for all 76,683 groups, with the first cache of bases (below). `a5317254` sent 14.5 MB for its first 3,772. At 100,000 files, 0.14 MB for 8,896 groups, against 8.9 MB for 4,152 |
| `BlockEncoder` pads its lists of texts | A new text had renumbered all later runs. The first sync stayed at 12.1 MB |

Taking fingerprints out of the tree's digest would have hidden new folds from the page. A new format for the values would have made each phone download its tree again.
The first cache of bases evicted the one that had just been replaced first, which a response still needs, so once full it sent whole blocks. It now has two generations of soft references, and that run (on six cores, 43.1 s) costs 31 syncs and 1.37 MB. After a restart, a block is sent whole once.

## Revisions

A comparison should change no revision. But a fingerprint describes a content version, and an unverified file without a digest may no longer have that version's bytes, which caches may hold.

| Option | Result |
|---|---|
| A provisional fingerprint, bound to the file's status | Groups could use it, but reading through a copy could not: a resumed download might mix two contents under one ETag. That would refuse reads of an adopted drive that work today. Not built |
| No comparison until someone reads the file | Loses copies |
| The scanner renews every such file | After a wipe, that is all files, and their caches |
| **Renew the nominated ones in bulk, before any hashing, unpaced** | Chosen. It had taken a commit for each file, in its turn, for as long as the hashing lasted |

So the rule is not met: `UnverifiedCopyTest.comparisonKeepsTheRevisionOfARenamedFileWithoutADigest` is an expected failure. The revisions now follow the scan at the speed of metadata.
One renewal is still unbounded: an unverified file whose earlier samples match a late fingerprint of a file with another name and mtime.

## Checks

The client checks have their workload and their 60 s again. One phone check of 120 s had no violation of P4. It had two refused listings on a phone whose storage had been full 66 s earlier, which were not traced.

The full-size check hashes hundreds of gigabytes, so its digests and tokens cannot be constant after 60 s. A rule for the time of a comparison was written in `d23045cf`, and removed again, because the independent test of copies found it weaker than the old one: it compared folds by one search's count, let a fold lag for up to 120 s, and excused any late change of the digest while any device compared. The old rule stands, and that check is still expected to fail.

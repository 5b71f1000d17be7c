# Where the time goes: phones in a real home

The question for a run at full size: how long do cold pages wait for a NAS that is busy, has just started or has a slow disk, and on which side is the time spent?

`./hometree bench-phones home --profile`, with its defaults: 3 million real files, 200 folders, a quarter of a core for each phone, seed 1. [Benchmarks](../docs/benchmarks.md#phones-in-a-real-home) has the conditions.
Each figure is **one run**, with profilers on, on ten cores of a shared 32-core virtual machine whose host took up to a quarter of their time. The disk images were in memory.
Times are seconds from the first wake. With five returning phones, "half" is the third and "90%" the fourth.

## The limit: 10.5 s

| Step | Least time | How it is counted |
|---|---|---|
| The last wake | 7.0 s | With seed 1 it is that of the phone with the largest backlog, which is the worst order |
| An empty page starts | 1.2 s | At a quarter of a core |
| The link carries 4.8 MB | 1.9 s | All bytes that this phone received, at 20 Mbit/s |
| It commits and lists | 0.4 s | Two round trips and one fsync |

The new phone wakes at 4.4 s and receives 51 MB, which gives 26.5 s. Neither counts the NAS's disk. Reading an index of 400 MB from the slow one would take 2.7 s.

## 0.4.0

| Condition | First request: half, 90%, last | Stored | Listed | The new phone | The NAS's start | Its CPU-seconds and reads |
|---|---|---|---|---|---|---|
| Warm | 35.6, 38.6, 41.0 | 51.3, 51.5, 52.5 | 51.7, 51.9, **52.9** | 34.2 | | 95 and 1,238 MB in 53 s |
| Restarted | 11.7, 20.4, 24.1 | 34.4, 36.3, 36.7 | 34.9, 36.8, **37.1** | 46.0 | 4.3 | 89 and 1,097 MB in 46 s |
| Slow disk, 150 IOPS | 13.2, 14.8, 16.7 | 38.4, 44.0, 48.9 | 39.1, 45.0, **49.7** | 50.4 | 20.2 | 73 and 662 MB in 51 s |
| NAS off, desktop ready | 24.4, 29.8, 32.3 | 29.0, 32.1, 33.7 | 29.8, 32.8, **34.1** | | | |
| NAS starting, desktop ready | 17.0, 18.1, 23.7 | 52.0, 54.4, 62.4 | 52.9, 55.3, **63.1** | | 4.2 | 114 and 1,264 MB in 63 s |

| The returning phones' time | Computing | Receiving or on disk | Waiting |
|---|---|---|---|
| Warm | 92% | 0% | 8% |
| Restarted | 88% | 1% | 11% |
| Slow disk | 89% | 0% | 11% |
| NAS off | 100% | 0% | 0% |
| NAS starting | 92% | 1% | 7% |

Computing hides waiting: a phone that derives indexes while its request is unanswered counts as computing.

- **The phones** derive the indexes of names before or beside their sync, because the comparers' changes have kept them from storing those. In a warm round of `a5317254` (43.4 s), that took 25 of one phone's 38 s, mostly to fold names that are not ASCII.
- **The warm NAS** was compacting its index, which the backlog had triggered: 59% of its Java samples, against 8% for deltas. At `a5317254` it was writing a checkpoint, 45%.
- **The restarted NAS** had both cores busy: 28% of the samples evaluated rules, two thirds of them for wildcards; 13% rescanned; 8% were the backup's.
- **Why the last was last.** In four of five rounds it was the phone that lacked ten changes, and never the one that lacked 300,000. It had followed the most syncs, and its own work does not depend on its backlog.
- With the NAS starting, every phone stayed with it, although the desktop was ready.

These rounds had an earlier probe, which also read one path from the old tree at each launch. Its share was not measured, so they may overstate the phones' time.
The first round is the hardest for the phones, because each check leaves them time offline to store indexes. That is why the warm NAS is not the fastest here.
The visits ran only with 20,000 files, at `a5317254`: 28 of 29 stored nothing, because the first request left after 5 to 7 s.

## At `8dc5fbed`, with the changes to the page's launch

| Condition | First request: half, 90%, last | Stored | Listed | The new phone | The NAS's start | Its CPU-seconds and reads |
|---|---|---|---|---|---|---|
| Warm | 5.1, 8.2, 9.4 | 10.0, 10.2, 13.8 | 11.0, 12.6, **16.3** | 33.8 | | 52 and 236 MB in 34 s |
| Restarted | 6.5, 8.5, 10.1 | 14.3, 16.0, 19.0 | 19.5, 21.1, **25.4** | 39.0 | 5.6 | 63 and 567 MB in 39 s |
| Slow disk, 150 IOPS | 4.9, 7.8, 9.2 | 12.6, 14.7, 17.6 | 17.1, 17.7, **20.5** | 37.6 | 20.8 | 53 and 449 MB in 38 s |

| The returning phones' time | Computing | Receiving or on disk | Waiting |
|---|---|---|---|
| Warm | 100% | 0% | 0% |
| Restarted | 93% | 1% | 6% |
| Slow disk | 86% | 2% | 12% |

All three miss their targets of 12, 15 and 18 s. The last phone is now the one that wakes last and lacks the most.
Of 30 visits of 5 s, 26 stored nothing, and no phone caught up in five: the shortest time from a wake to a stored tree was 4.5 s. The rounds with the desktop were not run.

| What remains | Measured |
|---|---|
| From a wake to the first request | 2.1 to 3.7 s |
| From stored to listed | 1.0 to 2.5 s beside the warm NAS, and 2.9 to 6.8 s in the later rounds, also for ten changes. The cause was not traced |
| The warm NAS, while the returning phones wait | The comparer's search for candidates has 42% of the Java samples, deltas 19% and a compaction 11% |
| The restarted NAS | Deltas have 48%, of which two fifths encode annotations. Matching identities has 13%, the backup's plan 7 to 17%, and the rescan 6 to 9% |
| The start on the slow disk | Mostly waiting: in `DirectorySync.syncFile` (325 native samples), `requireReadableFiles` (128) and for the index's pages (69) |

## At `28dc2715`, in three runs without profilers

Seeds 1 to 3, with 200, 400 and 600 folders and 200, 130 and 75 IOPS. Three or four runs shared the machine's 32 cores and 64 GB, each on 8 cores of its own.

| Condition | Listed: half, 90%, last, for each run | The returning phones computed; waited | The new phone | It waited | The NAS read |
|---|---|---|---|---|---|
| Warm | 9.9, 11.4, **13.5**; 10.4, 12.0, **13.5**; 13.1, 13.9, **14.6** | 100%; 0% | 32.9, 33.9, 33.3 | Under 1 s | 219 to 323 MB |
| Restarted | 13.7, 14.1, **15.6**; 14.7, 15.4, **16.4**; 14.4, 15.7, **16.4** | 97 to 98%; 2% | 35.1, 37.4, 34.7 | Under 1 s | 893 to 1,341 MB |
| Slow disk | 14.4, 15.0, **17.6**; 17.2, 20.6, **33.3**; 27.5, 28.0, **30.3** | 69 to 95%; 4 to 28% | **98.1, 137.9**, 51.1 | 47, 81 and 9 s | 1,236, 1,425 and 543 MB |

**What stands in the way.** With a fast disk it is the phone's processor: a sync of ten changes costs 1.4 to 1.6 CPU-seconds, which is 6 s at a quarter of a core, and 2.1 s of that pass before the first request. The last phone was the last to wake in the two warm runs that were examined.
With a slow disk it is the NAS's reads. The new phone made 18, 27 and 7 requests instead of 3, and the NAS read up to three times as much as in the run of `8dc5fbed`, in which that phone needed 37.6 s. What it read was not traced.
The comparer has since begun to read in three tasks and to drop its pages, and background work gets a third of the time after 30 s of load; both are suspects.

## The scenario's design

| Question | Tried or considered | Chosen |
|---|---|---|
| 3 million real files in little space | A block of 4 KB each is 12 GB. With 1 KB blocks, delayed allocation spread 30,000 files over 35 MB more of the image | 1 KB blocks without it: 7 GB in all, written in 45 s |
| The backup | Of the laptop's projects: moves had put videos there, and their copies, 34 GB, are not sparse | A rule folder of small files. It has sometimes caught up by the end of a round, which the report says |
| The slow disk | A cgroup's limit on operations also charges sequential reads, which a real disk makes without a seek | The disk with one head of `experiments/slow-disk` |
| New backlogs for each round | Restoring copies of the profiles would save a minute a round, but the comparers' results would make each later backlog larger, and more so with a faster comparer | New ones. With the laptop frozen while its files change, they take 50 to 100 s; while it followed the notifications, 110 s in one round |
| Checking a tree that never stands still | Equal digests never occur while copies are compared | The laptop's answers before the round and the NAS's after it. Those that agree must be the phone's: 40 to 42 of 42 pages did |

Sparse files make the comparer faster than on a real disk, and leave it few reads. The slow disk therefore has less competition than a real one.

# When a phone's index exceeds its page cache

**Problem.** Capped at 512 MB, phones paged without end after nine backlogs ([phone-memory.md](phone-memory.md)).
`bench overload` reproduces it: backlogs without a pause, and listings all the time.

**We had blamed postponed compaction. That was wrong.** After nine backlogs the replaced rows are still under a third of the records, and the compacted
index alone is about 330 MB, against 210 to 260 MB of page cache. So a phone has to work while it pages. A fault read a whole file
of 256 or 512 KB, since this disk reads 8 MB ahead, and a listing then cost 10 MB. One phone on a fast disk survived that at 170 MB/s. Six on one disk
need 1 GB/s, so requests queued, evicted each other's pages and took the disk from replication.

## The size of a fault

`bench overload --devices 3 --enforce-phone-memory --rounds 11`, one run each. Megabytes read, and the time of the backlog:

| | Round 4 | Round 7 | Round 9 | 6 s of listings afterwards |
|---|---|---|---|---|
| Files of 256 and 512 KB | 145; 1.0 s | 570; 0.7 s | 1,493; 1.1 s | 1,034 |
| `madvise(MADV_RANDOM)`: 4 KB | 38; 0.9 s | 311; 2.2 s | 305; 1.7 s | 93 |
| **Files of 64 and 128 KB**, with the new compaction | 47; 0.9 s | 219; 0.8 s | 732; 1.0 s | 939, during a compaction |

`MADV_RANDOM` suits listings and nothing else. Applying, sorting, scanning and compacting touch nearly every page of a range, at 50 µs of
system time per fault. Starting from 3.8 million files with a compaction due, one run each on a busy machine:

| | Read in two rounds, MB | Backlog, s | The compaction |
|---|---|---|---|
| 256 and 512 KB | 10,786 | 3.4, 2.6 | Ended 11 s after it was resumed |
| `MADV_RANDOM` | 1,174 | 2.6, 2.2 | In a profiled run, unfinished after 50 s, at 20,000 faults a second |
| `MADV_RANDOM` for names, history and sort prefixes only | 1,546, then 1,843 in round 4 alone | 1.4, 1.2 | Not timed |
| **64 and 128 KB** | 4,158 | 1.6, 4.1 | Ended 9 s after it was resumed |
| 32 and 64 KB | 2,645 | 2.5, 2.6 | Unfinished at the end of the run |

Names and history have since moved to 64 KB too. Small files cost 5 to 10 MB of kernel memory, which counts against the cap.
They also slow a start from the image: in ten alternating pairs on a heavily loaded machine, the first page came later in eight, by a median
of 0.5 s of 2 to 4 s. In a calm profile, mapping the files took about 80 ms of CPU time. Linking runs of consecutive IDs in bulk, to win that back, gained nothing
(359–553 ms for the image against 303–766) and was removed.
Each is one mapping: 2,750 at 3 million files, 5,500 in the whole process at 4 million, and about twice that during a compaction. Linux allows 65,530, so a heap of 256 MB
suits at most about 20 million files.

## Fewer bytes in use

- **The content version** was stored in front of each row's history, so listings kept all 35 MB of history in the cache. It now has a packed column.
- **Decoded changes** lived until their commit, although only a conflict reads them. Each young collection copied them and promoted some, which started marking
  cycles with remark pauses of 9 to 24 ms. A conflict now decodes its batch again. Young pauses during T1 fell from 4–22 ms to 1.3–5.5 ms (one run each; the first under a profiler).
- **At most three pages per processor** are read at once. Its gain was not measured alone. Six slow searches now delay every other listing on a phone. The bound first applied to computers too, where at 30 million files the pages that waited for a large scan held every permit; now only phones have it.

The cap is what slows a phone's listings during T1. At `a74a737`, four rounds had a p99 of 41–314 ms with the cap (and a profiler) and 8–27 ms without. With the
two changes above and the cap, they had 12–100 ms in one run and 7–23 ms in another, at three times the request rate.

Anonymous memory is still 230 to 300 MB. Of a heap of 160 MB, 50 are sorted orders, 40 other live data and 40 the young generation; the AOT cache has 21 MB of
modified pages, `malloc` about 35 and compiled code 15. Keeping the orders in mapped files would free about 50 MB and add 17 bytes per file on disk. It was not built.

## Result

`bench overload --files 3500000 --rounds 6 --seconds 5 --enforce-phone-memory --no-verify`: 14 devices on an idle 32-core machine, the six phones on one
disk, `9453cd0` and `a377cb7` alternating, three runs each. The later commit also has other work on listings and compilation.

| | Before | After |
|---|---|---|
| The slowest backlog of each run, s | 29.6, 3.1, and over 67 (stopped) | **1.8, 2.3, 1.6** |
| The worst p99 of a round, phones' listings, ms | 9,110, 2,464, no figure | 489, 595, 482 |
| That p99 in rounds 2 to 5, ms | 191–9,110 | 47–338 |
| Read by one phone per round, MB | 570–11,365 | 126–633 |

The worst seconds are now those of a compaction while paging: all three runs ended in one, with a p99 of 520 to 620 ms.
Those runs did not last until its end. With three devices, `--rounds 11 --seconds 20` did (one run): the compaction took 25 s, during which the
backlog took 2.2 s and the p99 was 270 to 350 ms. In the last 20 s, at 4 million files, the p99 was 80 ms and the heap had never exceeded 208 MB.

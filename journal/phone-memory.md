# Fitting 3 million records into a phone's 512 MB

The first index had fixed-width columns: 64 bytes per row, about 33 more for the name, timestamp and
history, and 14 derived. We assumed that mapping it from a file made its size harmless, because the
kernel can evict it. Without a memory limit that looked right.

Under a real 512 MB memory cgroup it was wrong: a rule scans several columns from end to end, which is
the worst case for eviction. One phone (2 cores, 256 MB heap) with 2.5 million files, single runs on a
busy machine, 8 new rules and about 1,150 listings of random directories:

| Variant | New rule, first page | Listing p99 | Major faults | Anonymous + file memory |
|---|---|---|---|---|
| Fixed-width columns, no anonymous index pages | 289–6,084 ms | 81 ms | 13,606 | 349 + 66 MB |
| The same with the serial collector | 317–5,345 ms | 48 ms | 11,903 | 341 + 63 MB |
| The same with G1 shrinking the heap eagerly | 279–2,725 ms | 46 ms | 8,996 | 273 + 92 MB |
| **Bit-packed columns**, G1 as in the previous row | 20–72 ms | 7 ms | 27 | 332 + 190 MB |

Collector settings could not close the gap, so the data had to shrink. Each column now packs blocks of
256 values as differences from the block's minimum. Record, parent and sibling numbers take about a
byte, and a column that is constant in a block takes nothing. Names also moved to their own byte string,
away from history, so a name search reads only names. A read costs one more dependent load, for the
block header.

Narrowing two columns to 32 bits was the alternative; it would have saved 8 of 110 bytes.

The benchmark's phones also peaked at 1.5 GB resident. Part of that was indexes that compaction had
replaced: their pages are freed only when the collector finds them unreachable, and off-heap garbage
never prompts it. `ReplacedIndexCollector` now does.

## Still too large under load

With the cap enforced on all six phones of the reference household (3 million files plus 1.3 million
replaced rows from the capture-date pass), set-up took 76 s and the first round of T1 did not finish in
5 minutes: the phones paged, and their reads stalled the shared disk. The single idle phone above had
been too kind a test.

## Where the memory went

One uncapped phone of a three-device household, after one round of T1 and T7, from `smaps`, native memory
tracking and a heap histogram:

| Part | MB |
|---|---|
| Heap, committed (151 live, 117 of that in `int[]`: link arrays and sorted listings) | 256 |
| AOT cache pages that relocation and linking had made anonymous | 37 |
| Code cache 21, metaspace 9, thread stacks 5, the rest G1's tables and `malloc` | 66 |
| Two indexes, mapped: the replaced one and the rebuilt one | 521 |
| Other mapped files: the JVM, RocksDB, the rest of the AOT cache | 45 |

An index of 4.5 million rows (4.15 million records, 3.4 million files) takes about 355 MB: names 73, history and
content versions 44, derived name columns 63, the 13 packed columns 123, and link arrays about 50.

## What made it work

The workload is `bench t1,t7,t11 --devices 3 --enforce-phone-memory`, with one phone. Each row is one run, on a
machine whose load was between 20 and 110, so only large differences mean something.

| Version | T1 | Read from disk | Anonymous, MB |
|---|---|---|---|
| Before | Stopped unfinished, 64 s after set-up | 61.7 GB | 365–379 |
| One file per index page | 2.0 s | 1.7 GB | 280–403 |
| Also the small-heap options, first version | 1.8 s | 0.7 GB until the rebuild | 185–342 |
| Also link arrays off the heap, less decoding ahead, `-Xms128m`; three rounds | 1.7, 2.2, 2.1 s | 2.5 GB | 220–302 |
| **Also less marking, `-Xms160m`**; three rounds | 1.7, 1.6, 1.8 s | 3.4 GB | 244–319 |

The fourth version took 2.1, 6.1 and 5.8 s at load 90, with new rules at 0.8 to 1.6 s.

**Readahead was the cause of the collapse.** The index was mapped from 4 MB files that each held pages of many
columns, and the disk's readahead is 8 MB. Every fault therefore read a whole file, 2.2 MB on average, and
evicted as much that was in use. Readahead ends at the end of a file, so each 256 or 512 KB page now has its own.
`madvise(MADV_RANDOM)` was not built: it needs a native call, and a scan would then fault every 4 KB.

**The benchmark's phones had never had the small-heap options.** They get `-Xmx512m -Xmx256m`; the JVM uses the
last and the launcher read the first. Earlier benchmark figures for phones are those of a default G1.

**The options.** An idle phone at 3 million files, after 8 rules and 1,100 listings: 325 to 341 MB anonymous with the
old small-heap options, 201 to 221 MB with a heap that grows only for live data and an AOT cache at its own
address (18 MB of that). The price is time. Uncapped, in parallel runs of four rounds, the phone's T1 took:

| Options | T1, s | Marking cycles | Anonymous, MB |
|---|---|---|---|
| No small-heap options | 0.99, 1.38, 0.77, 0.82 | 23 | 306–398 |
| `-Xms128m`, adaptive marking threshold | 1.41, 1.80, 1.40, 1.67 | 122 | 203–304 |
| `-Xms160m`, threshold 65%, young generation fixed at 48 MB | 1.24, 1.29, 0.83, 1.00 | 12 | 236–349 |
| Second, busier series: `-Xms128m`, adaptive | 3.68, 2.38, 1.71, 1.31 | 145 | 198–301 |
| `-Xms160m`, threshold 60% | 1.53, 3.09, 1.48, 2.18 | 35 | 245–301 |
| `-Xms160m`, adaptive, 4 MB regions | 1.24, 3.00, 1.50, 1.44 | 43 | 239–316 |
| **`-Xms160m`, threshold 70%, 2 MB regions, young generation up to 40 MB** | 1.29, 2.73, 1.67, 1.43 | 22 | 238–294 |

**Loading in a small heap.** Loading 4.5 million rows on 2 cores, three alternating runs each:

| Variant | Time, s | Young pauses, s |
|---|---|---|
| `-Xms64m`, 6 chunks decoded ahead | 9.2, 9.3, 10.1 | 2.8–3.1 |
| `-Xms128m`, 6 chunks | 5.5, 7.3, 6.1 | 1.1–1.5 |
| `-Xms128m`, **3 chunks** | 4.4, 3.9, 5.5 | 0.5–0.6 |

## What did not help

- **The serial collector** used as little memory (208 MB), but paused for up to 327 ms.
- **Outliers in packed blocks** (`experiments/packed-outliers`, a patch for `671c38a`). One edited row widens a whole block, so we stored such
  values apart. The packed columns shrank from 123 to 100 MB, but scans took 6.0 to 6.7 ns per row instead of
  4.7 to 5.7 (three runs each) on every device.
- **Sparse link arrays** were a wrong guess, and were not built. Directories and properties cluster, so the three
  nearly empty arrays take 4 MB after a crawl and 19 MB after five backlogs.
- **No class unloading in marking cycles** shortened the remark pause from 7 ms to under 1 ms. Obsolete compiled code would then
  be freed only by a full collection, so it is not used.

## The replaced index was never freed

After a crawl a phone kept 191 bytes per file on disk and 569 MB of mapped files for good. We had blamed cursors. A heap histogram
a minute later had two tables and one tree state: the pin worker kept the first snapshot that it saw, and with no pins never looked
again. It also made `ReplacedIndexCollector` run a collection every 30 s for the life of the process. With a weak reference the phone
returns to 93 bytes per file and 294 MB (`bench t11 --devices 3`). A first guess, floating garbage in the survivor regions, was wrong.

## Idle wake-ups

Per-thread scheduler statistics of one idle phone on a busy machine, where a wake-up alone costs about 0.1 ms:

| Thread | Wake-ups per second | % of a core | Change |
|---|---|---|---|
| Two timer threads, for the 100 ms tick | 37 | 0.28 | The apply thread times the tick itself: 1 per second and 0.04% remain, and 0.17% moved to it |
| G1 refinement | 20 | 0.18 | `-XX:-G1UseConcRefinement` |
| Apply | 10 | 0.10 | |
| JIT compilers | 5 | 0.17 | Falls with time |
| Scanner | 1 to 2 | 0.12 | |
| Periodic collection, about 120 ms each | | 0.2 | Every 5 minutes instead of every minute |

The old figure of 1.2% also included the end of compaction and the collections above. `t11` now waits for compaction, and reports the
peak disk use during it separately.

## The options again

We had put 0.7 s of a phone's T1 down to the small heap. By thread, the collector is a small part: the optimizing compiler takes more
than everything else together. `bench t1 --devices 3 --enforce-phone-memory` from one stored household, one run each, CPU seconds from
the start until after round 2:

| Options | T1, s | C2 | Collector | Sorting | Anonymous, MB |
|---|---|---|---|---|---|
| As before | 1.32, 1.23, 0.82 | 13.6 | 1.0 | 4.2 | 255–270 |
| **No refinement thread, less inlining** | 1.42, 0.92, 0.65 | 8.0 | 0.7 | 3.9 | 261–263 |
| No refinement thread, `-Xms192m`, threshold 78% | 1.20, 0.90, 1.75 | 13.2 | 0.4 | 4.1 | 284–293 |
| C1 only | 1.08, 0.98, 0.97 | 0 | 0.7 | 6.6 | 229–232 |

The reference household on an idle 32-core machine, all six phones capped, one run each at `2ecd968`:

| Options | T1, s | Phones' listing p99 meanwhile, ms |
|---|---|---|
| As before | 1.95, 2.72, 2.70 | 430–487 |
| **No refinement thread, less inlining** (verified) | 1.78, 1.64, 2.90 | 276–306 |
| C1 only | 1.81, 1.57, 2.30 | 141–213 |

C1 alone is better here and saves 30 MB, but sorts and scans 1.4 to 1.6 times slower for the life of the process, which T4 and T7 have no
room for. It is `-XX:TieredStopAtLevel=1` for a device that is restarted often. The inlining limits now apply to every device.

## Result

`bench t11,t7,t10,t1 --enforce-phone-memory --seconds 6` at `31ffc2f`, the reference household on an idle 32-core machine, one verified run:

| | |
|---|---|
| Resident, idle | 240 MB anonymous and 261 MB of mapped files; peak 558 MB, shared files included |
| Disk | 88 bytes per file; 186 during the rebuild after the crawl |
| Idle | 0.39% of a core and 0.27 MB an hour, over 18 s |
| New rule on a phone | p50 45 to 49 ms; worst 111 ms |
| T1, after the restarts of T10 | 1.40, 1.11, 1.05 s |

Without the cap, the phone of a three-device household idles at 234 + 294 MB and peaks at 880 MB.

## Capped phones collapse under backlogs that follow each other

`bench t5,t4,t11,t8,t6,t7,t10,t12,t9,t1,t2,t3,t13 --seconds 6 --enforce-phone-memory` at `3b357f1` gave the phones nine backlogs of 300,000
changes within 80 s, which grew the household to about 3.8 million files. The ninth took 4.35 s instead of 2.8 s. The next round had not ended
five minutes later, when we stopped the run. Each phone then had 300 to 320 MB of anonymous memory and about 210 MB of page cache, the one that we
examined had a state directory of 512 MB and 132 HTTP threads, and together they read 1.1 GB/s from the disk. Their peer connections kept breaking.

No backlog left time for a compaction, so the replaced rows outgrew the page cache. The open-loop listings then piled up, presumably each
evicting the others' pages. Not tried: compacting in spite of bulk traffic once replaced rows pass a bound, and admitting only two row scans
at a time on a phone. [phone-paging.md](phone-paging.md) has the actual cause and the remedy.

## Still open

- Compaction still doubles the index for up to a minute: see [index-compaction.md](index-compaction.md).
- The index was not made smaller. The sort prefixes (25 MB) could be read from the names, but a sort by name would then touch 50 MB
  instead of 25.
- About 45 MB of shared files (the JVM, libraries, the AOT cache) are charged to the process that read them first,
  which in the benchmark is not the phone.

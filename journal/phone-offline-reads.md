# Offline reads on a phone

**Problem.** With 3 million files and a quarter of one core, a start took 3.6 to 4.9 s, the first page of 1.8 million photos 2.3 to 3.3 s, a search 1 to 4 s, and the renderer 340 MiB.
The goals are 1 s, 0.3 s, 0.5 s and 300 MB. They are still missed, except for the storage and for some sorts by date.

## The roofline

Under the quota, 300 ms are 75 ms of CPU time for all of Chromium's processes and threads. These costs were measured in Chromium 156, at load averages of 70 to 125:

| Work | CPU time |
|---|---|
| Starting a page that has one line of script, in a running browser | 270 to 310 ms, so 1.1 to 1.2 s under the quota |
| IndexedDB: reading large values; one value of 11 KB | 10 ns a byte; 0.17 ms |
| IndexedDB: writing values of 11 KB | 26 ns a byte for 20 MB. For 62 MB, LevelDB's compactions rewrote 287 MB |
| A synchronous file handle in a worker: 200 reads of 11 KB; writing; the worker's start | 4 ms; 3.5 ns a byte; 40 ms |

A start therefore cannot take 1 s in this browser. A page of 200 scattered rows needs 200 reads for the rows, and up to 200 for their clashing names: 68 ms before any script runs.
A search needs an exact count, so `invoice` decodes every page with a document: about 700 reads, or 120 ms.

## The profile before

| Read | CPU time | Where it went |
|---|---|---|
| Start, into a rule folder | 1,070 ms | 23 MB of block values, name keys and name hashes; parsing, layout and compilers |
| All photos by name, after that | 700 ms | 63 MB: each of 200 rows loads two packs of 512 KB, and the clash test loads every hash |
| By date, with months, all cached | 370 ms | Decoding each row's time twice, into arrays of 15 MB |
| `invoice` | 860 ms | Decoding names, and folding each non-ASCII one by itself |

A quarter to a third of each is V8's compilers and collector, on other threads.

## Designs

The changes were built together, so the gains are those of the reads that each one affects, in CPU time, from single runs.

| Design | Result |
|---|---|
| **Runs of keys**: for each segment, the days, kinds, sizes and first words of names. A sample narrows the rows, and only ties read pages | Kept. By date with months: 370 to between 110 and 170 ms. A month's photos by rule: 360 to between 100 and 160 ms. It serves any offset |
| Minima and maxima for each block | Not built. A page of 512 rows spans directories of all years, and a folder has only some of its rows, so the bounds exclude little |
| **A name index**: 4,096 partitions by the hash of the stem, with a bit for each row whose stem is unique | Kept. A lookup reads at most 200 values of 6 KB instead of 24 MB. The bit alone took the reads of one sort by date from 204 to 55, and 89 to 54 ms |
| Pages of 512 rows as the sync's own values | Failed. The browser process of a first sync went from 1.8 to 5.1 CPU-seconds, and the sync from 27 to 42 s |
| **The same as a copy, written while idle** | Kept. With the name index, all photos by name: 700 to between 220 and 280 ms |
| Writing them in the order of their keys | Failed. Part IDs are random, so it read 526 MB of packs instead of 155 MB |
| Masks of bits; folding a page's non-ASCII names at once | Kept. `invoice`: 860 to between 540 and 640 ms |
| Stored first pages | Not built. Every sync invalidates all 1,600, and a start into the root, which reads under 1 MB, still took 580 ms |
| Pages and partitions in a file with a synchronous handle | Not built. It is the next step: it would remove nine tenths of the reading and of the idle work. It needs a worker, a lock between tabs, and IndexedDB too for WebKitGTK |

## Result

`./hometree bench-phones offline --phones 1`, three rounds of each version, at the same time on different cores, at a load average of 180. Each answer was compared with the NAS's. The reads follow each other in this order.

| | `55c1859c` | `b49f2911` |
|---|---|---|
| Start | 3.6 to 3.9 s | 3.4 to 4.0 s |
| All photos by name | 2.3 to 2.6 s | 0.69 to 1.3 s |
| By date | 0.72 to 0.76 s | 0.41 to 0.54 s |
| By size | 0.69 to 0.76 s | **1.0 to 1.5 s** |
| 79,000 photos by time of change | 0.13 to 0.19 s | **0.19 to 0.32 s** |
| All photos by date with months; from the millionth on | Not in the scenario | 0.40 to 0.76 s; 0.29 to 0.41 s |
| A directory | 0.16 to 0.18 s | **0.23 to 0.38 s** |
| `img_1234` | 0.99 to 1.2 s | **1.5 to 2.4 s** |
| `invoice` | 2.9 to 3.1 s | 2.3 to 3.2 s |
| Peak renderer, of which an empty page has 159 MiB | 338 to 343 MiB | 294 to 316 MiB |
| Stored | 116 MB | 168 MB, and 182 MB after two backlogs |

A fourth round of the new version, in another household, took 1.8 s by name and 0.86 s by date.

**The bold reads became slower.** The older version's first read fills a cache of 72 MB with nearly all rows, which the later ones use. The new one has 32 MB and reads what each needs, so the sum of this sequence is about equal.
The idle work takes 61 to 66 s under the quota after a first sync, and the renderer reached 360 MiB during it. Until it ends, reads derive what they need. Reads after large backlogs, which also scan their annotations, were not measured.

**Wrong guess.** Small values were expected to cost what a benchmark of 20 MB showed. LevelDB's compactions appear only beyond that.

## Edits during a first crawl

`./hometree bench-phones crawl --phones 1 --edits 100` on `b49f2911`, once, at a load average of 207. The NAS crawled 227 files a second, of the 417 that it was allowed.

| A laptop's tag appears on the phone | Median | 90% | Slowest three | Over 1 s |
|---|---|---|---|---|
| Before the crawl | 0.36 s | 0.58 s | 0.79, 0.94 and 1.5 s | 1 of 100 |
| During it | 0.52 s | 1.0 s | 2.1, 2.9 and 10.3 s | 10 of 100 |

The goal of 1 s for 99% is missed on that machine. The slowest was the first tag after the volume was added; it was not profiled.

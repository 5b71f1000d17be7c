# Pages and rules at 30 million files

**Problem.** A page cost three times as much at 30 million files as at 3 million, and a new rule up to ten times. The profile showed work per [segment](segments.md): each name of a page probed over 500 hash tables
(a quarter of a page's samples), and each next page searched as many sorted runs from their ends. A new rule spent a fifth of its samples reading 16-bit extension codes for `kind:`.

## Attempts

Medians of the process's CPU time per request in ms, on a laptop with 4 cores and 30 million files. One run each at a load of 60 to 120 on 32 cores. The changes were built together, and each is read from the requests that only it affects.

| Change | Request | Before | After |
|---|---|---|---|
| One table of names for 16 segments | The first page of all photos | 33 | 11 |
| That, and a cursor keeps its position in each run | The next page | 39 | 9 |
| That, and permutations are read in bulk | A page at an offset | 67 | 49 |
| A bitmap per kind and segment | A new `kind:photo size:>N` | 187 | 67 |
| A filter of 4-grams per segment | `zebra`; `dsc_0471` | 46; 43 | 10; 4.8 |
| The sums are derived while the device is quiet, and twins are searched by key | The first `du`; a later one, wall time | | 38; 2 |

Words that occur in most segments, such as `4711`, `invoice` and `img`, did not change. A device whose heap has less than 16 bytes per row derives no sums ahead, so its first `du` still walks the tree.

## Beside plocate

[`experiments/name-search`](../experiments/name-search) at 3 million files, medians of 21 in ms, in one run at a load near 200. A search returns the count and a sorted page; plocate's time includes its start, about 2 ms.

| | `zebra` | `kubernetes` | `dsc_0471` | `4711` | `invoice` | `report` | `summer` | `img` | Geometric mean |
|---|---|---|---|---|---|---|---|---|---|
| hometree | 0.9 | 0.9 | 1.8 | 18 | 14 | 14 | 17 | 42 | **6.7** |
| plocate, every match | 2.1 | 2.7 | 2.4 | 28 | 153 | 137 | 80 | 777 | 29.1 |
| plocate, the first 200 unsorted | 2.3 | 2.3 | 3.4 | 8.4 | 12 | 6.8 | 4.8 | 11 | 5.3 |

## Profile and roofline

At 3 million files, as shares of the samples of requests:

| | A page of a known folder | A new rule |
|---|---|---|
| Evaluating the rule | | 60%, half of it on names |
| Finding the page's rows in the sorted runs | 28% | 3% |
| Clashing names and live photos | 30% | 5% |
| Paths of the results | | 13% |
| Decoding 200 entries, and JSON | 27% | 9% |
| Of all that, [verifying blocks](index-integrity.md#blocks) | 19% | 17% |

No function has more than a seventh. A page reads about 14 columns of 200 scattered rows and as many keys again, so 6,000 cache misses of 100 ns bound it at 0.6 ms, and a block's check multiplies a miss by 16 lines.
A rule on names that no trigram excludes must read 60 MB of names, about 6 ms at 10 GB/s on one core; `img` takes seven times that, because it also folds and matches them.
Dropping the check of blocks would gain a sixth, and was rejected: damage could then misplace an entry.

## Just after a crawl

On a small device, the p99 of the pages 10 to 20 s after a first crawl had risen from 28 and 50 ms to 110 and 112. Three quarters of their samples scanned segments that were not sealed yet.
A browsing client made the device busy, so sealing paused for three quarters of the time, while a checkpoint ran without pauses. Two changes followed:

- Sealing no longer pauses once bulk work has ended for 1 s, and the sums of `du` wait for it.
- The tables of names are sealed ahead of the other indexes. Scans for clashing names were half of those samples.

## What remains

A page at an offset counts members in every segment, and a common word reads every segment, so both grow with the tree. The first page of a folder after a start evaluates its rule, which takes seconds at 30 million files on a busy device.

## Against the release

`bench t6,t7,t10,t9 --devices 3` on three virtual machines of 8 cores, one pair of runs with three rounds on each. The machines lost time to steal. A timeout ended the runs of `11f352f7` before their final comparison of listings, so they are unverified.

| Range of nine rounds | `54846531` | `11f352f7` |
|---|---|---|
| A page just after the crawl, p99 in ms: computers; small device | 9 to 23; 10 to 44, and one round of 92; 115 | **9 to 40; 16 to 55** |
| A new rule, median in ms: laptop; small device | 55 to 233; 74 to 446 | 14 to 38; 22 to 38 |
| A start, s: laptop; small device | 1.1 to 1.8; 2.0 to 3.2 | 1.0 to 1.9; 1.4 to 3.0 |
| The first scan of 500,000 files, s | 2.8 to 3.8 | **3.6 to 5.0** |
| Their rescan, s (six rounds of the release) | 0.96 to 1.23 | **1.43 to 2.42** |

Pages in that phase are slower than the release's. The devices now compare far more files then, which is the likely cause and was not isolated.

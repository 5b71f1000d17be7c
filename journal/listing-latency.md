# The latency of a page through HTTP

## Problem

A page of 200 took 0.6 ms in a warm process, but through HTTP on a real device p50 2.3 ms, p99 5 ms when idle, and 30 to 117 ms during T1
(phones: 102 ms). [`experiments/listing-timeline`](../experiments/listing-timeline) times each phase of a request on both sides.

Unless stated otherwise, figures are from 3 devices and the harness on 6 cores of a machine whose host was contended, one run per version.
There everything is about 1.5 times slower than on a quiet machine, and tails are noisy. Most changes were measured in two groups, not alone;
the phase that each one affects is the evidence for it.

## One request

Medians of full pages on the NAS, idle, in microseconds.

| Phase | Before | After | What changed |
|---|---|---|---|
| The client starts late | 510 | 5 | The benchmark, not the product: see below |
| Sending, and waking the server | 536 | 427 | |
| Parsing and access checks | 262 | 239 | Warm-up |
| Path and members | 214 | 109 | Warm-up; shared containers |
| Selecting the rows | 118 | 63 | Warm-up |
| Prefetching, and building entries | 871 | 479 | No `Revision` per entry; the volumes of all entries are found together, one level at a time |
| Finding clashes | 466 | 252 | All searches keep a bracket and stop at any equal hash. Galloping to the start of a run of equal camera names took about ten dependent misses |
| Unique names | 150 | 116 | Short names skip truncation |
| JSON | 316 | 320 | One buffer of the expected size: allocation per page fell from 433 to 298 KB, the time did not |
| Writing and receiving | 629 | 437 | |
| **Total** | **4,328** | **2,650** | |

The slowest idle pages are those of "All photos" by size. Their 200 rows are scattered over the whole table, so each costs about 40 cache
and TLB misses: 4 ms of CPU time here. That, and about 0.8 ms of wake-ups and cold instruction caches, is the floor of this layout.

**The client's share.** The load generator woke a scheduler thread at the scheduled time, which then woke a worker: 0.5 ms at the median,
and most of the slowest idle requests. Now the worker is ready 3 ms early and spins for the last 0.3 ms. So 0.5 of the 1.7 ms gained is not the product's.

## The slowest requests

| Cause | Evidence | Change |
|---|---|---|
| Code that is not compiled | With 20 requests a second, the optimizing compiler used 5 times the CPU time of the requests for as long as we watched | A warm-up of about 1,000 requests; the AOT training sends the same ones during and after a backlog, so its profiles include pending rows |
| Updating members in a burst | 10–44 ms. Each update copied the whole bitmap three times, and a directory scanned every new row | Versions share containers; a directory follows its own chain of children; active listings are updated right after each large batch, not 20 ms later |
| Continuing a cursor | 41 ms: it derived its members backwards from the newest snapshot | It keeps them through a weak reference |
| A folder grouped by year | 19–30 ms: `String.format` ran once per distinct day | Once per group |
| Waiting for the name columns of new rows | Every listing did, even one without new members | Only listings with such members wait |
| Merging orders in a burst | On a phone, 1.5 times the CPU time of the apply thread over two rounds, and 60% of a core in T5 | Never on a phone, and from 400,000 pending rows elsewhere. An idle phone merges at 1/8 of a listing, not 1/512 |
| A phone's largest folder lacked two orders | 28 ms of CPU time per page, for as long as it ran | The largest listing is sorted first, and single searches are evicted before any order |
| An index compaction | 0.2–1.9 s on phones, 50–190 ms on computers: every listing was cold at once | Folders are evaluated, and on computers sorted, before the swap |
| Properties in rules | 45% of a scan after two rounds of T1: every tagged file was checked for `hidden` and `display_name` | The files to check are collected per field |

## What did not work

- **Sorting only the largest listing first.** It filled a phone's cache, and a directory of 100,000 camera names stayed unsorted: 20 ms per page,
  because names with a common prefix are slow to select from. All name orders now come first.
- **Transparent huge pages.** 14 devices on a quiet 32-core machine: the median full page took 2.31 ms against 2.33 and 2.19, with the same tails.
- **A small young generation on computers** (`MaxNewSize=96m`, `MaxTenuringThreshold=1`). The default pauses about 9 times a minute, for 11–15 ms,
  or up to 200 ms while freshly sorted orders survive. This gave 203 pauses with a median of 8.7 ms and a maximum of 48 ms.
- **ZGC.** Pauses fell to 0.1 ms, but the p99 during T1 stayed at 36–80 ms against 20–89 ms, and a full page took 2.0 ms of CPU time against 1.7.
  It cannot use the AOT cache that G1 trained, and the household took 15 s to start instead of 7. Pauses are not what sets the p99.
- **Jetty's hand-offs** were left alone: the thread that selects a connection already runs its request.

Less inlining (`FreqInlineSize=100`, `InlineSmallCode=1000`) cut the whole household's CPU time in one run of T6, T1 and T7 from 993–1,015 s to 775–798 s
(three runs each), and did not slow a page.

## The whole household

`bench t1,t6,t7 --rounds 2 --seconds 4 --no-verify` with 14 devices on a quiet 32-core machine, `0a26d8e` and `0610f8c` alternating, three runs each.
Both used the new load generator. The later commit also has a faster apply path, the index image and less inlining, so the gains are not from this
work alone. T6 ran right after T1, while devices were still merging and compacting. Milliseconds; ranges over six rounds and, for computers, four device classes.

| | Before | After | Target |
|---|---|---|---|
| T6 idle, computers, p50 | 1.9–2.8 | 1.6–2.1 | |
| T6 idle, computers, p99 | 7–112 | 5.4–14.5 | 3 |
| T6 idle, phones, p99 | 53–67 | 8–13 | 50 |
| T6 during T1, computers, p99 | 26–247 | 12–57 | 10 |
| T6 during T1, phones, p99 | 144–1,274 | 59–116 | 50 |
| T7, laptop, p50; worst | 21–37; 34–61 | 24–28; 35–67 | 50 |
| T7, phone, p50; worst | 42–82; 133–224 | 27–66; 90–114 | 200 |
| T1, seconds | 1.81–3.40 | 1.03–1.36 | 3 |

## Reading a page column by column

The slowest idle pages were still those of "All photos" by size: 2.2 to 2.9 ms of CPU time, of which 0.55 ms prefetched the rows, and 0.7 ms decoded names and entries although
the rows were then cached. We attribute that to TLB misses, since 200 rows of 13 columns touch thousands of pages. Each column is now read once, for all rows, into an array. The clash check
finds one other row per hash and compares all those names in one batch; only a true collision of hashes searches further.

| Idle computers, 3 devices, milliseconds | Before (`9e3c914`, three runs) | After (two runs on 4 cores) |
|---|---|---|
| Prefetch, clashes, names and entries of the median full page | 0.61–0.63 | 0.36–0.44 |
| The whole page | 1.73–1.83 | 1.09–1.41 |

These runs were not alternated, the later ones used Shenandoah, and the machine's speed drifted: the phases that did not change also became up to a third faster.
JSON is 0.12 to 0.2 ms of a page, so it still goes through Jackson's generator.

A profile of T1 gave two smaller changes, not measured alone. Half of the samples of a phone's listings (15 of 29) derived a cursor's members again, because a young collection had
cleared its weak reference; the newest 8 are now held strongly. And each directory followed every changed row (95 of the laptop's 425 maintenance samples), where checking its own members is cheaper.

[The collector](collector.md) and [thread priorities](thread-priorities.md) have the work on the waits.

## Thirty million files

A page of an unsorted listing scans all its members, and at 100 pages a second these scans starved the one thread that sorts. They now run one at a time, and a large sort is a sample sort on half of the processors.
`bench t6 --devices 2 --files 30000000 --java-option=-Xmx4g --rate 100 --seconds 8 --rounds 6 --no-verify` on 6 cores, straight after the first scan, one run each, the later one with Shenandoah. The worse device:

| | `9e3c914` | `a954e21` |
|---|---|---|
| The first 8 s of requests: p50; p99 | 0.16 s; 5.0 s | **23 s; 26 s** |
| The next six rounds: p50 | 20–47 ms | 2.4–5.0 ms |
| Their p99 | 1.9–3.8 s | 11–28 ms |

So the overload ends after 30 s instead of continuing, but it is worse while it lasts: the requests that wait to scan hold the permits of all pages, and the benchmark's 64 connections.

A cursor that outlived an index rebuild scanned all rows for each page, because its cache was emptied and maintenance serves only the newest one. A computer now keeps the most recently used half of that cache.
Where an order is missing, as it always is on a phone, the cursor's request sorts it after 16 scans, which cost about as much.

## Still open

Figures are from the G1 runs of [the comparison of collectors](collector.md), with 14 devices on 32 cores.

- **Computers during T1** miss 10 ms. The slowest 2% take 14–21 ms: 4–11 ms of pauses, 3–4 ms waiting for a processor and 3.5–3.9 ms of their own CPU time.
- **Computers during T5** miss it too. The slowest 2% take 31–33 ms, including the seconds in which all devices sort and compile before the crawl.
- **Computers right after a crawl** have a p99 of 5.8 ms: 1.7–2.1 ms of the slowest pages is waiting for a processor. A household that had settled was not measured with 14 devices.
- **Phones during a full-speed crawl** have a p99 of 57–68 ms. They never merge in a burst, so the slowest pages spend 17–23 ms of CPU time, nearly all on scanning pending rows.
  Sorting those rows into a second, small array would remove the scans; it was not tried.
- **At 30 million files** large folders are slow until they are sorted, because sorted orders are not stored with the index.

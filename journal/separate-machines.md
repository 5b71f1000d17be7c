# The household on separate machines

On one machine, 14 devices share cores, memory and a loopback link, so neither the times nor the
choice of source say much about a real household. `bench-device` runs one device per machine on a
wall-clock schedule; see [docs/benchmarks.md](../docs/benchmarks.md). Every machine derives the whole
ground truth, edits included, so the drivers exchange nothing.

## Hardware

Virtual machines on AMD EPYC hosts with 4 GiB per core. Computers had 8 cores and a 2 GB heap. Phones
had 4 cores, of which the device used 2, and a 256 MB heap; their 512 MB limit was **not** enforced.
Peer traffic ran through tunnels that use the machines' own cores, with a round trip of about 3 ms.
Slow links were 20 Mbit/s each way with 3 ms more. Processors differ by up to a factor of 2 between
machines, and clocks by tens of milliseconds. Volumes were synthetic. Each round adds about 89,000
files to the initial 3 million.

| Build | Commit |
|---|---|
| A | 076cc2d |
| B | 54dde96 |
| C | B with the two changes below |
| D | c89bb94, which has both changes and smaller memory settings for phones |
| E | a4e1dd6 |
| F | 9263303 |
| G | 04ef0ad |

## T1 and T3

Seconds until the slowest device, always a phone, lists everything. Rows with the same run number
alternated round by round on the same machines, their phones on different pairs of cores.

| Run | Build | Scenario | Rounds | Verified |
|---|---|---|---|---|
| 1 | A | T1 | 2.16, 2.10, 1.61, 1.45 | After restarting the phones |
| 1 | A | T3, slow phones | 3.87, 3.92, 3.07 | The same check |
| 1 | A | T3, slow laptop | 2.57, 2.66, 3.16; 1.00, 1.01, 1.00 copies | The same check |
| 2 | B | T3, slow phones | 3.27, 3.30, 3.94, 3.25, 2.54 | No: the phones ran out of heap |
| 2 | C | T3, slow phones | 3.01, 2.75, 2.85, 2.75, 2.61 | Yes |
| 2 | B | T1 | 1.61, 2.00, 1.98, 1.59, failed | No |
| 2 | C | T1 | 1.53, 1.44, 1.66, 1.58, 1.81 | Yes |
| 3 | D | T1 | 2.36, 2.54, 2.34 | Yes |
| 4 | C | T1 | (4.48: the laptop returned 2.35 s late), 1.87, 1.29, 1.32 | Yes |
| 4 | E | T1 | 2.45, 2.10, 2.10, 1.97 | Yes |

The backlog is 3.7 to 4.2 MB, so a slow link needs 1.5 to 1.7 s and T3's limit is 3.8 to 4.1 s. On fast
links computers finish in 0.2 to 1.2 s, and the laptop uploads 3 to 12 copies, as designed.

E's phones are about 0.7 s slower than C's. Between the two, their anonymous memory fell from about 390
to 300 MB; the small-heap settings are the likely cause, but they were not isolated.

T6 is missed during T1. A device answers only some tens of listings in a round, so these are close to
maxima: the worst computer of a round took 25 to 95 ms, and the worst phone 100 to 330 ms. In the last
round of run 1, computers reached 430 ms.

### Phones downloaded from phones

In the slow rounds of T3, some phones uploaded 2 to 3 MB. Behind a slow link every holder measures as
slow, so a phone kept whichever source it had tried last, including another phone that was itself
half-way through. The downloader now prefers, among links of equal rank, relays within two commits of the
furthest one. The median fell from 3.27 to 2.75 s and the worst round from 3.94 to 3.01 s, and no phone
uploaded more than 0.42 MB. That run also has the next change, which was not measured alone on slow links.

### Phones ran out of heap

In run 1 all six phones exited with `OutOfMemoryError` at 3.9 million files, on the first page of the
verification. The first guess, the search over all files, was wrong: restarted phones answered it, and in
run 2 three phones died under the ordinary listing load. The index's link arrays were on the heap, about
70 MB at that size. An index rebuild holds two tables, which left too little beside 76 MB of caches.
Their pages now come from the page allocator.

| Ten rounds, six phones | B | C |
|---|---|---|
| Phones that exited | 6 | 0 |
| Full collections per phone | 88 to 413 | 0 or 1 |
| Largest heap after a collection | 256 MB | 219 MB |

Without a memory limit, phones still peaked at 1.4 to 1.5 GB resident once rebuilds began, nearly all the
excess being mapped index files of about 390 MB per table.

## T13

Run 3 (build D, verified). Seconds until the slowest other device lists the whole backlog. A frozen device
stayed so for 8 or 10 s.

| Fault | Rounds | Without a fault |
|---|---|---|
| Laptop frozen 0.38 s after its return | 2.40 | 2.34 to 2.54 |
| Laptop killed 0.39 s after its return | 1.85 | The same |
| Slow laptop; the relay that the others pull from is frozen after 1 s | 3.52, 3.58 | 2.57 to 3.16 (run 1) |
| Slow laptop; that relay is killed after 1 s | 2.76, 2.68 | The same |

In the first two rounds the NAS already had the whole backlog. In the other four, only phones were under
load, and the laptop uploaded 1.02 to 1.04 copies.

## T15

**Each household on one machine** (A). Ten machines ran `bench t15 --households 4 --files 100000 --changes 10000`
at once: 320 processes in 40 households of 14, 4, 8 and 6 devices, with 2 cores per household. All 40 were
verified after their fault. The slowdown limit of 1.5 was **missed**: over 120 pairs of rounds the median was 1.11,
but 19 exceeded 1.5 and the worst was 2.89; by each household's medians, 5 of 40 exceeded it and the worst was 2.09.
The driver shares the households' cores, and has idle ones only when a household runs alone. The 14-device
households took 4 to 12 s on their 2 cores, and 12 to 60 s on one unusually slow machine.

**With a driver per household** (F). Each household now has its own driver process, confined to the household's cores in both conditions.
The conditions alternate after two warm-ups, and a household's slowdown is the ratio of its medians. Ten machines ran the same 320 processes
with `--rate 5 --rounds 9`. At the default rate of 20 the open-loop load alone saturates 14 devices on 2 cores, and the first reconnection
had not ended after three minutes. All 40 households were verified after their fault.

| Devices | Time alone, s | Slowdown, median | Least | Worst |
|---|---|---|---|---|
| 14 | 3.9 to 12.6 | 0.99 | 0.74 | 1.38 |
| 8 | 1.2 to 3.0 | 1.01 | 0.83 | 1.11 |
| 6 | 0.6 to 1.7 | 1.07 | 0.84 | 1.18 |
| 4 | 0.3 to 0.8 | 1.21 | 0.83 | **1.54** |

The median of all is 1.06. One household **missed** the limit and one met it exactly, both with rounds of 0.4 s. Single rounds cannot be judged
against it: 52 of 360 pairs exceeded 1.5 (worst 3.09), but two consecutive rounds of one household alone also differed by that factor in 75 of
320 cases (worst 3.52). The smallest households are consistently slower together, so that part is real interference. Households share only the
machine: its disk, memory bandwidth and the physical cores behind the virtual ones. Which of them it is was not determined. Four runs with
`--devices 12` were verified too; their 16 households had slowdowns of 0.71 to 1.29.

**Households across machines** (C). `bench-device` ran 307 processes in 38 households of 4 to 14 devices, dealt
over nine machines. The second of two rounds had a partition into four and five machines for 22 s, SIGKILL
for all 34 devices of one machine, and a 12 s freeze of another. All 307 listings and edits were verified, and
no device logged a warning. The times, 17 to 51 s with or without faults, measure nothing: 614 cold JVMs, drivers
included, shared 72 cores.

**The checker** (C) ran 54 seeds on nine machines, a household of 4 beside one of 8. All 27 small ones passed.
Of the large ones, seeds 1146, 1165, 1207 and 1235 broke the 3 s limit on a refused read (six reads, 3.2 to
4.6 s, with 12 devices on 8 cores). Seed 1186 reported stale bytes from a wiped owner that had not yet attached
its volume again and served the listed revision; the checker's rule has since been corrected.

## T16

**Files** (A): `bench t1,t6,t10 --devices 3 --uncapped-phones --java-option=-Xmx4g --rate 100` on one machine.

| | 3 million | 30 million |
|---|---|---|
| Scan and replicate | 27 s | 216 s |
| T1 | 1.47, 1.25, 1.16 s | 1.45, 2.28, 0.88 s |
| Start to first page | 2.8 to 6.2 s | 22 to 35 s |
| Peak resident memory of a device | 1.4 to 2.1 GiB | 8.2 to 9.8 GiB |
| T6 on computers, p50 | 2.9 to 3.2 ms | 3.0 to 3.8 ms |
| T6 on computers, p99 | 7.8 to 13 ms | 13 to 18 ms |
| Verified | Yes | **No** |

Time and memory grow less than linearly, and T6's 3 ms is missed at both sizes. At 30 million the file counts, digests
and listed pages were right, but the full comparison was stopped after 16 minutes. The device that had just restarted
was still scanning all rows for each page, without a sorted order. A possible cause, not tested: following a cursor does
not refresh `CacheSlot.lastUseMillis`, so the slot stops counting as active while the maintainer is busy prewarming.

That was the cause. With cursor pages counted as uses, the full listings of 30.3 million files on all three devices were verified in 447 s
after the same restarts (0a26d8e). The same command on G, without `t10` at 30 million:

| | 3 million | 30 million |
|---|---|---|
| Scan and replicate | 26 s | 173 s |
| T1 | 0.94, 0.64, 0.55 s | 1.68, 0.81, 0.60 s |
| Start to first page | 2.0 to 2.9 s | 6.0 to 7.4 s (shortly before F) |
| Peak resident memory of the uncapped phone, with mapped index pages | 0.64 GiB | 6.3 GiB |
| T6, p50 | 2.2 to 2.4 ms | 1.9 to 2.2 ms |
| T6, p99 | 4.4 to 5.3 ms | 5.2 to 7.7 ms |
| Verified | Yes, in 56 s | Yes, in 811 s |

T6 hardly depends on the size once the large listings are sorted, and misses 3 ms at both. Until then, at 30 million, it does not hold:

- After a start that rebuilt the indexes, p99 at 20 pages a second was 15 to 820 ms for the first 70 s of load, then 5 to 10 ms.
- At 100 pages a second on each of three devices, straight after the first scan (F), p99 stayed above 1.5 s for all 17 rounds observed. Each page of an
  unsorted listing scans its rows on all cores, and at a load average of 88 the one thread that sorts hardly ran. Giving it priority was not tried.
- A cursor that outlives an index rebuild stays on the replaced table, whose cache is retired and never sorted again, so each of its pages scans
  all rows. During G's verification every device held two tables and was selecting pages from unsorted rows. A run shortly before F, with `t10`,
  was verified in 703 s and looked the same on its restarted laptop. [listing-latency.md](listing-latency.md) has the fixes of these two.

**Devices**: 100,000 files and 10,000 changes, all verified.

| | 8 | 16 | 32 |
|---|---|---|---|
| T1 on one machine (A), s | 1.02, 0.57, 0.43 | 4.50, 1.51, 1.52 | 19.6, 6.16, 5.34 |
| T6 there, p99 of the worst class of computer, ms | 2.9 to 3.8 | 3.0 to 3.3 | 3.4 to 7.3 |
| Peak resident memory of a phone there, MiB | 547 | 582 | 622 |
| T1 over up to nine machines (C), s | 0.28, 0.19, 0.16, 0.17 | 0.61, 0.29, 0.19, 0.17 | 1.36, 1.05, 1.03, 0.50 |
| T1 on one machine (G, two or three machines), s | 0.34 to 1.15 | 2.3 to 4.2 | 24 to 45, then 5.8 to 24 |
| T6 there, p99 of each class of computer, ms | 2.5 to 8.5 | 2.9 to 6.5 | 2.5 to 8.7 |

With 32 devices the load saturates the 8 cores while the JVMs are cold; one first round on F took 198 s. G's times are worse than A's, but they
were not alternated on one machine, and the machines' speeds differ by a factor of 2. Alternated on three machines, `0a26d8e` took 20 to 163 s for the
first round (median 81) and 6.1 to 27 s for the third (7.2) in six runs. `6cdf589` took 16 to 31 s (21) and 9.1 to 16 s (10) in five; a sixth shared its
machine with two builds and took 39 and 20 s. So the cold round gained, and the warm one may have lost.

On fixed cores the time is about quadratic, as expected when every device receives every other's edits; the work per
device is linear. Over nine machines, 32 devices still shared a machine three or four ways.

## Repeated at `bfc5489`

All on machines with 8 cores, and verified.

| Scenario | Result |
|---|---|
| T1 on 14 machines | 0.89, 0.76 and 0.98 s; computers 0.39 to 0.69 s. Worst p99 of a round: computers 12.5, 17.1 and 11.4 ms, phones 46, 59 and 68 ms |
| T15, 40 households | Slowdowns of 0.77 to 1.39, median 1.03 |
| 30 million files | Set-up 205 s (24 s at 3 million), start 4.5 s (1.5), 4.3 GiB (0.74), verification 330 s (48) |
| 32 devices | T1 14.2, 9.2 and 8.6 s |

## The simulator

Seeds 0 to 99,999 passed at 2da47dc, in about four minutes on 88 cores: 1.2 billion events, 11.7 million acknowledged
changes and 608,177 crashes. It counted 10,236 stalled recoveries.

# Where the time of a reconnection goes

**The question for separate machines.** On one machine, 14 devices and their link emulators share the cores, so neither the time nor its shares say much about a household.
With a machine for each device: how far is T1 from the limit of the links, in which phase is the rest lost, and which device is last?

**The answer.** The last device is usually a small one whose two cores are saturated, at 2.6 to 3.1 times the limit when cold and 2.0 to 2.4 times when warm.
[The final code](#after-11f352f7) is no faster than the release `54846531`. It uploads less, and its slowest pages are faster when warm.

## Method

[`bench-device`](../docs/benchmarks.md#the-home-network) on 14 virtual machines with 4 cores each: 3 million files, and a laptop that returns with 300,000 changes while the other 13 devices list and write.
The NAS and the six small devices use 2 of their cores. The links are those of [the home network](../docs/benchmarks.md#the-home-network), under BBR, with packets of 1,500 bytes. They run through tunnels that use the machines' cores.
The machines differ in speed by a third, and at times lose processor time to other guests. Every run was verified.

Each driver polls its device's status every 10 ms for the phases, and reads every thread's state and `schedstat` and the interface's counters every 25 ms. An interval counts as *disk* if a thread is blocked on one; else as
*computing* if the process used three quarters of its cores or its apply thread was runnable that long; else as *sending* if the interface moved 0.5 MB/s in either direction; else as waiting.

**The limit** is the small devices' link. The backlog is 2.8 to 3.0 MB there, the others' edits included. With 5% of packet headers that takes 1.18 to 1.26 s at 20 Mbit/s. The first byte needs four round trips of the laptop (10 ms each)
and one and a half of a small device (30 ms): **1.3 s in all**. A plain TCP copy of the same bytes, in the same round, takes 1.47 s on the median small device.

## Before: `55c1859c`

One household, with outages of 35 s in which the laptop's interface is down. The first round follows a restart of every device. Times are seconds from the first packet that can pass: half of the 13 receivers, 90% of them, and the last.

| | Cold (round 1) | Warm (round 3) | Warm (round 5) |
|---|---|---|---|
| **Until the last device lists everything** | **5.61** | **3.85** | **2.96** |
| Times the limit | 4.3 | 3.0 | 2.3 |
| TCP: median small device, slowest | 1.47, 2.47 | 1.50, 1.56 | 1.47, 1.55 |
| Link detected (a new TCP connection) | 0.19, 0.27, 0.28 | 0.15, 0.25, 0.25 | 0.15, 0.20, 0.23 |
| Handshake with the laptop | 0.28, 0.42, 0.42 | 0.24, 0.37, 0.52 | 0.20, 0.40, 0.42 |
| First byte, from any source | 0.39, 0.49, 0.49 | 0.27, 0.29, 0.38 | 0.24, 0.31, 0.40 |
| Last byte | 2.41, 3.12, 5.27 | 1.36, 3.46, 3.85 | 1.34, 2.25, 2.33 |
| Applied | 3.01, 4.24, 5.60 | 1.99, 3.72, 3.83 | 1.65, 2.92, 2.96 |
| Listed | 3.02, 4.26, 5.61 | 2.00, 3.72, 3.85 | 1.66, 2.94, 2.96 |
| Pages meanwhile: number; median; slowest 1%; slowest, ms | 1,501; 15; 244; 397 | 918; 14; 414; 689 | 820; 14; 359; 486 |
| Up to the 90%, all receivers: computing | 52% | 47% | 50% |
| Sending or receiving | 10% | 8% | 12% |
| On disk | 3% | 4% | 3% |
| Waiting for the first byte | 6% | 3% | 4% |
| Waiting for a source | 5% | 2% | 2% |
| Finished, waiting for the others | 25% | 37% | 30% |
| The small devices alone: computing | 83% | 88% | 85% |
| Why the last were last | A slower machine: it lost 1.2 s to other guests, and needed 10.2 CPU-seconds where its peers needed 7 | More work: an index compaction that had become urgent ran beside the backlog (1.5 and 0.8 CPU-seconds) | More work: maintenance (0.4 to 0.6 CPU-seconds); all six were within 0.45 s |

The rounds that are not shown took 4.26 s (cold) and 3.10 s. A profiler ran on six devices in rounds 2 and 3. In a second household, two warm rounds took 3.73 and 2.65 s, and the cold one 10.28 s,
because its NAS lost 16 CPU-seconds to other guests; its small devices took 3.3 to 4.4 s. Its other three rounds do not count: 25 s were too short for the laptop to make its backlog.

**The machines are busy, so each must do less.** The last devices are always the small ones, whose two cores are saturated from the first byte on. Their mean CPU-seconds:

| | Cold (round 1) | Warm (round 3) | Warm (round 5) |
|---|---|---|---|
| JIT compilers | 2.21 | 0.92 | 0.57 |
| Requests, a third of them the benchmark's polls | 1.54 | 1.22 | 1.04 |
| Preparing listings: clutter, name columns, copies | 0.90 | 0.82 | 0.85 |
| Decoding and restoring stripped batches | 0.99 | 0.75 | 0.56 |
| The apply thread | 0.77 | 0.61 | 0.65 |
| Sockets, and reading files for comparison | 0.61 | 0.56 | 0.44 |
| Maintenance | 0.40 | 0.67 | 0.42 |
| Garbage collection | 0.09 | 0.39 | 0.32 |
| All | 7.58 | 5.99 | 4.95 |

Two cores offer 2.4 CPU-seconds while the link is busy. Next in line are the relays: a computer needs 1.5 s warm and 2.5 s cold, and serves only what it has applied.

## What each change gained

One household ran `55c1859c` in one cold round and the changed code in the next. The figures are means over the small devices that lost under 0.6 s to other guests.
The changes were measured together, so a gain is attributed by the thread pool or the phase that only it affects.

| Change | Measure | Before | After |
|---|---|---|---|
| [Forwarding before applying](forwarding.md) | Last byte, s | 2.29 | 1.81 |
| | The laptop's upload, copies | 3.2 | 1.2 |
| | Sockets, CPU-seconds | 0.37 | 0.27 |
| Compaction and the comparison of copies wait for a backlog | Maintenance | 0.34 | 0.08 |
| A cheaper status | Requests | 0.94 | 0.68 |
| Clutter, name columns and copies read a row through one cursor | Preparing listings | 0.66 | 0.50 |
| Cheaper prediction of anchors | Decoding | 0.66 | 0.45 |
| All of them, through less code to compile | C2 | 1.28 | 0.98 |
| **Together** | CPU-seconds | 5.30 | 3.93 |
| | Listed, s | 2.85 to 3.20 | 2.19 to 2.35 |

[Pacing the apply thread](pages-during-a-backlog.md) came later. These gained nothing and were dropped:

| Attempt | Cold small devices, with and without |
|---|---|
| C1 only | 3.7 s against 3.1 |
| `-XX:+AOTCompileEagerly` | C2 took 1.22 CPU-seconds against 1.5; the same time |
| A C2 threshold of 2^17 | 4.26 and 4.74 CPU-seconds against 4.30 to 4.56 |
| Fewer loop optimizations in C2 | 5.88 and 6.03 CPU-seconds against the same |
| Training the AOT cache on stripped batches and anchors | 5.76 to 6.04 CPU-seconds against 5.34 to 5.90, in six alternating rounds on slower machines |

## After: `11f352f7`

Three households each ran this commit, `54846531` and `cbbbee3`, in rotated order, from a fresh setup: one cold round and one warm one, with outages of 38 s. All were verified. The table shows the worst and the best round.

| | Cold, worst | Cold, best | Warm, worst | Warm, best |
|---|---|---|---|---|
| **Until the last device lists everything** | **4.07** | 3.34 | **3.14** | 2.59 |
| Times the limit | 3.1 | 2.6 | 2.4 | 2.0 |
| TCP: median small device, slowest | 1.45, 1.47 | 1.52, 1.53 | 1.47, 1.50 | 1.50, 1.79 |
| Link detected | 0.12, 0.20, 0.28 | 0.15, 0.21, 0.23 | 0.20, 0.28, 0.28 | 0.15, 0.17, 0.20 |
| Handshake with the laptop | 0.31, 0.36, 0.50 | 0.30, 0.40, 0.45 | 0.29, 0.38, 0.40 | 0.24, 0.36, 0.52 |
| First byte, from any source | 0.29, 0.32, 0.35 | 0.12, 0.20, 0.20 | 0.36, 0.38, 0.40 | 0.18, 0.22, 0.25 |
| Last byte | 1.60, 2.32, 2.72 | 1.23, 2.10, 2.22 | 0.88, 1.94, 2.03 | 1.05, 1.78, 1.80 |
| Applied | 3.06, 3.88, 4.07 | 2.75, 3.19, 3.32 | 2.21, 2.92, 3.14 | 2.05, 2.56, 2.57 |
| Listed | 3.07, 3.90, 4.07 | 2.75, 3.20, 3.34 | 2.22, 2.92, 3.14 | 2.05, 2.57, 2.59 |
| Pages: number; median; slowest 1%; slowest, ms | 1,061; 15; 174; 275 | 902; 12; 170; 316 | 798; 10; 119; 364 | 717; 8; 92; 195 |
| Up to the 90%: computing | 44% | 50% | 35% | 35% |
| Sending or receiving | 14% | 15% | 18% | 24% |
| On disk | 4% | 5% | 6% | 4% |
| Waiting for the first byte | 5% | 3% | 8% | 6% |
| Waiting for a source | 7% | 7% | 5% | 4% |
| Finished | 27% | 20% | 29% | 26% |
| The small devices alone: computing | 73% | 77% | 60% | 58% |
| The last device's machine lost to other guests, over its 4 cores, s | 5.3 | 2.4 | 2.0 | 1.6 |

| Households 1, 2, 3 | `11f352f7` | `54846531` | `cbbbee3` |
|---|---|---|---|
| Cold, s | 4.07, 3.34, 3.67 | 3.02, 3.05, 3.79 | 11.35, 13.86, 12.57 |
| Warm, s | 3.14, 2.67, 2.59 | 2.32, 3.88, 2.37 | 11.37, 9.62, 13.95 |
| CPU-seconds of a small device, cold | 5.9, 5.2, 4.7 | 4.2, 4.5, 4.9 | 10.4, 12.1, 12.6 |
| Bytes per change | 9.2 to 9.6 | 9.2 to 9.7 | 15.5 to 16.8 |
| The laptop's upload, copies | 1.0 to 1.5 | 1.6 to 3.1 | 2.0 to 3.2 |
| Slowest 1% of pages, cold; warm, ms | 166 to 174; 90 to 119 | 154 to 225; 223 to 466 | 52 to 71; 28 to 33 |
| Slowest page, ms | 364 | 1,123 | 292 |

**The gains over `55c1859c` are not gains over the release.** A small device uses about 15% more processor time than with the release, most visibly in C2 (1.2 to 1.3 CPU-seconds against 0.9 to 1.0).
No run compared `55c1859c` with the release, so which commits cost that is unknown. The pacer's smaller commits are one candidate.

A fourth household ran only `11f352f7`, once each: 4.40 s after a silent return (cold), 3.02 (warm), 3.72 after waking, and 2.86 with two peers awake.
With the leading relay killed (cold) or frozen (warm), undisturbed small devices took 2.7 to 3.1 and 2.3 to 2.6 s; the NAS took 10.4 and 5.3 s, having lost 24 and 11 s to other guests.
Six new small devices (T4) took 25.4 to 29.2 s for 45 to 47 MB, which their links carry in 19 to 20 s.

On loopback with real files (T2, `harness/peers/compare.py --cores 3`), the backlog took 0.55 and 0.56 s, 0.37 s with the release, and 10.1 s with Syncthing 1.30, whose records also hold a hash.

## What stands in the way

- **Processor time.** Two cores offer 2.4 CPU-seconds while the link is busy, and a small device needs 4.7 to 5.9 cold and 3.3 to 4.0 warm. The compilers take a third of the cold figure, and the benchmark's polls about 12%.
  The rest is flat: requests, decoding, applying and preparing listings take 0.5 to 1.2 each.
- **The order of the backlog.** Capture dates and tags come last. They take few bytes and much work, so even a device that keeps up computes for 0.35 to 0.5 s after its last byte.
- **The start.** The backlog flows after about 0.37 s, where round trips need 0.09.
- **The machines.** In all six final rounds the last device had lost 1.6 s or more to other guests. Differences below about 20% need dedicated machines.

## What breaks first

3 million files, cold unless it says warm, one or two rounds each, all verified. "Undisturbed" leaves out machines that lost over 0.6 s to other guests. Households differ in speed by up to half, so compare within a row.

| Case | Slowest device; TCP, s | What happened |
|---|---|---|
| The leading relay is killed or frozen after 0.6 to 0.8 s (`--faults`), four rounds | 3.4 to 4.7 | Undisturbed small devices took 2.58 to 2.75 s cold and 2.22 to 2.44 warm, about 0.4 s more than without a fault |
| 32 devices | 12.4, warm 4.85; 2.0 to 2.65 | Undisturbed: 3.07 to 4.38, warm 2.8 to 3.25. The NAS was the first relay and uploaded 56 MB |
| Only tags, 7 devices | 2.30; 0.94 | 5.8 bytes per change. The processor limits it |
| Only deletions, 7 devices | 1.3; 0.68 | The laptop's rescan beforehand took 70 s, because it read the ignore rules for each deleted file. `429e27f6` fixed that |
| Only renames of directories, 7 devices | 0.70; 0.21 | Pages stalled for 0.8 to 1.1 s while all clutter was classified again. A rename that cannot affect clutter now skips that: the slowest page took 222 ms, warm 66. **Moving a very large directory still stalls** |
| 3 million changes, 7 devices | 28.3; 16.1 | The laptop had trimmed its log, so it sent its state to every peer: 5.9 copies, 207 MB, and pages of up to 5.4 s |
| The same, with twice the log on a device without peers | 34.6, undisturbed 21.2; 13.6 | 1.0 copies, and pages of up to 1.1 s. **Beyond 64 MiB of log the transfers return, and no device relays them** |
| Four laptops at once, two households | 20.9 and 33.5, warm 13.2 and 24.5; 4.9 to 6.3 | Undisturbed: 11.5 to 19.5, warm 7.5 to 10.7. Four backlogs cost 21 to 30 CPU-seconds, more than four times one. Background work resumes after 5 s: in a profile, following moved files took 8% and comparing copies 5% |

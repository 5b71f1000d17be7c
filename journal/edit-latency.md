# From an edit to a peer's listing

**Problem.** During the NAS's first crawl, a laptop's edit reached a phone with a p99 of 482 to 799 ms (T5: 100 ms), and
the NAS's own saves took 6.6 s. In an idle household the p99 to a phone was 15 ms (T8: 10 ms).

## The stall was the index swap

We expected the shaper's queue, or a large commit on the apply thread. Neither can explain it: the queue holds 26 ms,
and a commit of 16,384 changes takes about 15. A profile with timestamps showed the phone finishing a compaction, and
its request threads then deriving the name columns of the whole rebuilt table for 600 ms, behind one lock.

Compaction now calls a `Replica.IndexPreparer` before it publishes. With three devices, the paced phase had a p99 of 642
and 579 ms before, and 45 ms in one run after.

## The NAS's own saves

A stream is ordered, so a save waits for everything that the crawl wrote before it.

| Option | Why not |
|---|---|
| A second stream for the crawl | A device's changes would no longer arrive in the order in which it made them |
| A fixed crawl rate | Too slow for fast links, and too fast for slow ones |
| The scanner waits for every peer | A sleeping phone stops the crawl |
| **`WritePacer`: wait for peers 65,536 to 262,144 changes behind, at most one tick per write** | Chosen |

A peer that takes under about 40,000 changes a second (3.5 Mbit/s) falls out of that window, and then gets saves late as
before. A frozen peer costs a crawl at most 5 s. The price is that a crawl runs no faster than its slowest good link.

## Where an idle edit's time goes

Temporary timestamps in all processes, three devices, state in memory so that no fsync is included, about 400 edits after
the start; typical values from six traces:

| Step | ms |
|---|---|
| The client and Jetty, until the handler starts | 0.8 |
| Parsing and checking the edit | 0.55 |
| Hand-off, encoding, writing and publishing | 0.7 |
| Until the frame is written | 0.25 |
| Reading it, hand-off, decoding, writing and publishing on the peer | 0.8 |
| The client's polls, of 1 to 1.8 ms each | 1.2–2.7 |

No step dominates, and there is no round trip: small batches are pushed. At 20 edits a second the code is interpreted or
C1's, and runs with cold caches. Thread hand-offs take 0.1 to 0.2 ms each.

What does grow with the household is the echo: every receiver announced each edit to all its peers at once, 169 messages
among 14 devices, on the cores that were about to answer the poll. Those announcements now wait up to 250 ms, except to
a peer that pulls through the device, and a push needs none.

Compiler threads at nice 10 did not help: the p99 to a phone was 22–51 ms against 13–38 ms (four rounds each, busy machine).

## Result

`bench t5,t8,t1,t2 --seconds 4 --rounds 2 --no-verify` at `5b50696`, 14 devices, three runs on an idle 32-core machine.
The first two phases have about 80 edits, so their p99 is the maximum.

| p99 to a phone at 20 Mbit/s, ms | Before (one run) | Now |
|---|---|---|
| A laptop's edit, before the crawl | 271 | 168, 54, 126 |
| Paced crawl | 482 | 165, 48, 66 |
| Full speed | 799 | 57, 88, 123 |
| A laptop's save, full speed | 923 | 59, 85, 113 |
| The NAS's own save, full speed | 6,600 | 346, 473, 419 |

In a three-device run that logged every edit slower than 50 ms, a third had waited 25 ms or more for the laptop's own
acknowledgement, often at one of its collection pauses of 23–49 ms. The others were spread over the link's queue and slow polls. In the first
phase, C2 and a checkpoint compete for the phone's cores.

T8 in those runs began 5 s after the crawl, when compaction starts on all 14 devices of the one disk, and
had a p99 of 25–56 ms.

## T8 is still missed

`bench t8 --files 50000 --seconds 5 --rounds 2 --no-verify`: 14 devices that have just started, so few files that nothing
compacts, three alternating runs on an idle 32-core machine. A round has about 100 edits per reader.

| Second round, ms | `0a26d8e` | `894f12f` |
|---|---|---|
| p50 to the NAS | 6.3, 6.7, 6.1 | 5.7, 5.5, 5.8 |
| p50 to a phone | 6.6, 7.3, 6.5 | 6.2, 5.9, 6.2 |
| p99 to the NAS | 13.7, 10.9, 17.1 | 11.8, 19.8, 20.6 |
| p99 to a phone | 13.1, 19.5, 12.8 | 14.5, 12.7, 13.1 |

We expected the echo to be the phone's tail. The median gained about 0.6 ms, and the p99 nothing. Latency still falls from
round to round (p50 10–13 ms in the warm-up), so compilation is the next suspect, with 14 simultaneous fsyncs on one disk.

## Smaller responses: not adopted

A response that occupies the link for 12 ms in place of 30 should keep the shaper's queue shorter. Three devices, full speed,
three simultaneous pairs of runs on a busy machine:

| Response | Edit p50, ms | Edits slower than 50 ms, all phases | p99, ms | T3 with slow phones, five devices, s |
|---|---|---|---|---|
| 30 ms | 28, 30, 33 | 35, 45, 35 | 74, 95, 78 | 1.92, 1.90, 1.82 |
| 12 ms | 24, 24, 26 | 14, 21, 28 | 69, 89, 147 | 2.68, 1.91, 1.83 |

The median gains 5 ms, but the p99 does not, and the effect on a chain of 13 relays was not measured.

## After the training of edits

The missing part was compilation: see [jit-thresholds.md](jit-thresholds.md). An edit makes two fsyncs, no round trip and no timed wait, and five hand-offs: Jetty's selector to the handler,
then to the apply thread, the link's writer, the peer's reader and its apply thread. Temporary timestamps, two devices, a Python client, after 200 edits:

| Until | ms from the request |
|---|---|
| The handler starts | 0.5–0.6 |
| The commit starts | 0.8–1.0 |
| The fsync has ended and the edit is published | 1.5–1.8 |
| The peer's commit starts | 2.0–2.4 |
| The peer has published it | 2.7–3.3 |
| The client's poll has returned it | 3.8–4.7 |

No hand-off was removed: each is worth about 0.1 ms, and writing from the apply thread would let a stalled peer block it. An fsync takes 0.45 ms here, whether it appends or overwrites.

That trace, and the medians of about 5 ms, had C1 compile after 32 calls or fewer, which we later gave up. `bench t8 --devices 3 --files 50000 --seconds 5 --rounds 2` with the final options shows no clear gain, and both
versions miss the target, on 6 cores of an overloaded machine. Second rounds of three alternating runs, to the phone: a median of 10.9, 7.2 and 7.8 ms against the release's 7.8, 8.6 and 11.3; a p99 of 21, 13 and 16 against 15, 17 and 26.

## Shorter responses after all

Timestamps in all processes, three devices on 6 cores, 1.5 million files at full speed; p50 / p99 in ms, one run each:

| Response | Whole edit | Laptop | Link | Phone's commit | Poll | Crawl, s |
|---|---|---|---|---|---|---|
| 30 ms | 26 / 77 | 2 / 21 | 20 / 47 | 1 / 35 | 3 / 36 | 10.2 |
| 10 ms | 24 / 66 | 3 / 29 | 7 / 24 | 6 / 28 | 3 / 46 | 10.8 |

Two later runs with 10 ms had a p99 of 43 ms. Responses become short only after four slow ones, since a busy peer on a fast link looks slow at first.
The receive path makes 8 to 15% of the allocation on the laptop and the phone, and checkpoints and other background work 59 to 84%, so it was left alone.

**With 14 devices the result was worse.** `bench t5,t12 --seconds 6 --rounds 2 --no-verify` on 32 cores, alternating; p99 in ms:

| | `9e3c914` | `b6f9a6f` |
|---|---|---|
| Before the crawl | 103, 54, 72 | 70, 84, 201 |
| Paced | 51, 25, 34 | 73, 58, 28 |
| Full speed | 47, 78, 58 | 147, 138, 99 |
| The NAS's own save, full speed | 493, 444, 583 | 425, 383, 376 |
| T12's slowest first byte, first round | 41, 27, 23 | 33, 35, 36 |
| The same, second round | 10, 17, 10 | 18, 14, 19 |

`b6f9a6f` also had Shenandoah on computers, parallel checkpoints, and the apply thread at nice 5. The first phase has no bulk responses and has a longer tail too, which points to those.
The collector and the apply thread's priority were put back. **The result was not measured with 14 devices.** With three devices on a host whose
processors were taken away 13% of the time, a build like `b6f9a6f` had 112 and 249 ms against 116 and 169. With G1 again, and still on a busy host, nice 5 gave 161 and 152 ms and nice 0 gave 130.
The final code had 111 and 75 ms against 93 and 98 for `9e3c914`, alternating. **T5 at full speed is not shown to be met.**

T12's slow first bytes are a process's first few reads, which open a stream and run cold code in three processes, the client included. Training the AOT cache on
remote reads took the very first from 64 and 84 ms to 58 and 58 on 6 cores; with 14 devices no gain shows.

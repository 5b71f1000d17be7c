# Reads and metadata on a saturated link

**Problem.** With phones at 20 Mbit/s, [the check](final-check.md) saw reads through the mount fail with `EIO` after 3.7 to 8.9 s, and restored
phones recover slowly.

**Method.** Three devices in network namespaces on 6 cores, each with a mount and no cache. The phone's link is a `tbf` of 20 Mbit/s each way, with a
queue of 20 ms, of 1.5 s, or of 8 kB, which loses many packets. 13 threads on the laptop read the phone's files of 2 kB to 4 MB, and 13 on the phone
the laptop's. Figures are single runs of about 15 s.

## Four causes

| Cause | Before | Fix | After |
|---|---|---|---|
| The file was rewritten during a slow transfer. That is a correct failure, but it looked like a late refusal | 14 of 293 such `EIO`s came after more than 3 s | It is `ESTALE` | No `EIO` in two runs |
| One stream stalled, and a new one did not open within 0.6 s. Or it opened, but asked for the listed version of a changed file, and that error was dropped | 3 refusals of a reachable owner in four runs | The device's silence counts, not the stream's; the second request asks for the newest version too | None in five runs, one at 2 Mbit/s |
| The listing lagged behind the served size for longer than `open` waited | 8 of about 1,160 opens failed with `ESTALE` | `OpenedAttributes` | None of about 1,260 |
| libfuse 3.12 and later runs 10 threads, so the eleventh reader waited for two refusals | 3.60 s from the cut; 3.64 s with the other fixes | `max_threads=128` | 1.93 and 1.90 s |

We had guessed that a slow transfer was cut off. The first cause needs no fault at all, and fits the check, which rewrites each file every 1.25 s.

## Who is unreachable

| Option | Verdict |
|---|---|
| A longer timeout per stream | Four consecutive retransmissions take 3 s, so no value is enough |
| Any byte from the device, with pings on the metadata link | Kept, but see below |
| The same, counting every socket read | A player that drains an old socket buffer would keep a dead owner alive. Only reads that blocked count |
| Only answers to pings, dated by their sending | They travel on one connection, behind bulk frames |

The second option alone failed the next check. In a one-way partition the owner's packets kept arriving for 1.3 s, and refusals took 3.0 to 3.2 s.
An owner must now also have answered a ping or request of the last 2.4 s; the check then measured under 2.5 s. A reader that is still receiving
queued bytes starts a new wait with each, so at 2 Mbit/s the slowest refusal came 2.85 s after the cut. A path whose round trip exceeds
about 1.7 s cannot be told from a cut in time.

This replaces the shorter timeout after heartbeats of [the earlier rule](refusal-deadline.md). A busy owner is reachable, and its refusal is due 3 s after it is cut off.

A broken HTTP response carries no cause. The mount used to give up on one that had stalled, since asking again took another 1.8 s. It now always
asks, and the device repeats a refusal of the last second at once.

## An open whose version is not listed yet

`fstat` must give the size of the bytes. `open` used to wait 0.7 s for the listing and return `ESTALE`, on which the kernel opened the file again.
Keeping the first response for that retry could hand it to another process. Instead the mount reports the opened version's attributes, and `open`
waits 125 ms for the kernel's cached ones to expire. That takes one remote open, however far the listing lags.

## Content yields to a backlog

Each content stream is a TCP connection, so replication got one share among them all. Seconds for a backlog of 10 MB between the NAS and the phone,
while 6 threads on the phone and 6 on the laptop read each other's files:

| | No readers | Before | After |
|---|---|---|---|
| To the phone | 4.4 to 4.5 | 13.5 | 5.0 |
| From the phone | 4.6 to 4.8 | 14.4 | 5.7 |

The hard part is to spare a NAS that feeds a phone: its metadata moves at the phone's rate too. These options were reasoned, not built:

| Option | Verdict |
|---|---|
| Yield to queueing delay, as LEDBAT does | BBR keeps the queue short while it shares the link equally |
| Raise content's rate until the metadata's falls | The metadata's rate varies by more than the share in question |
| Remember that the link was once fast | Phones move |
| **Echo 64 KiB off a peer; the link is slow unless one returns it in 25 ms** | Chosen. A slow link cannot pass by chance, and a wrong "slow" lasts until the next echo |

The first signal for a backlog was any peer's lag together with any large frame. In the check it slowed reads on phones that took no part, so
replication now reports its own requests. It ignores the last 16,384 changes; with the unusually large ones of this test a later run took 5.9 s in place of 5.0, which that would explain.

The price: during a backlog all reads of a slow device share about 1.7 Mbit/s, and less if its processor limits the backlog.

## Still open

Without a backlog each stream keeps at least one chunk in flight, so very many readers build a queue. An edit across the phone's link, in ms:

| Readers each way | Queue limit | p50 | Maximum of 60 |
|---|---|---|---|
| 13 | 20 ms | 26 | 36 |
| 13 | 1.5 s | 54 | 80 |
| 40 | 1.5 s | 237 | 288 |

Pausing between chunks would shorten it, but would also starve a single read behind another program's queue. It was not built.

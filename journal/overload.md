# Overload that feeds itself

**Problem.** In [the fleet](500-devices.md), a shortage of processor time caused work that deepened it: links closed and were dialed again, listings opened a stream to every owner, and a full owner or forwarder was taken for an absent one.

**Question for a run on one machine.** Without those loops, what does a mass return cost, and where does the time go? The tables below answer it.

**Question for a run on several machines.** Do 500 devices on three relays keep every promise when no core is saturated, and from how many devices per core do they fail?
One machine cannot tell, since its devices take each other's cores. [`check fleet --parts`](../docs/fleet.md#on-several-machines) spreads the unchanged load.

## Silence

| Option | Verdict |
|---|---|
| Check a timer's lateness in each timeout | The link test did. It missed every stall that had ended before the timer, and no other timeout had it |
| Stop the scheduler's own clock | Rates, pacing and round trips would be wrong |
| A heartbeat every 0.1 s, always | Ten wake-ups a second on an idle device |
| **Record stalls, and subtract them from a wait** | Chosen. The heartbeat runs every second, and every 0.1 s through a carrier thread while a wait is measured |

Links, relay tests, handshakes, dials, hedges and reads use that clock. A read's refusal moves by at most 0.8 s, to 2.6 s, unless the process has run for less than 0.5 s by then.
The first version added 0.6 s to each limit. The simulation showed that holders then had 0.2 s after a one-way loss.

A stall is told from a suspend by the monotonic clock. After a stall a link keeps its 8 s and a relay is only pinged. A gap of over 33 s counts as a suspend, because that clock runs during one on Windows.
**Cost:** after a shorter sleep on Windows, a link that died silently is closed after 8 s instead of 2.

## Streams

Volume reports now travel on the links, along a chain if need be. Pushing them on change would save the polls, but needs a detector for each cause of absence.
**Cost:** a listing no longer opens the streams that a later read would use, so the first read from each owner or holder pays a handshake.

| At an owner's limit | Verdict |
|---|---|
| A fixed limit in the reader | It cannot know the other readers, and an open file holds its stream |
| Accept four times the streams, and limit only their threads | By estimate 70 MB more of a 256 MB heap |
| **The owner answers `BUSY`, and the reader queues** | Chosen. The owner closes only an unused stream, or one of a device that has more than the newcomer |

The queue first ended a read after 60 s. On a machine with a load of 150 that failed 226 of 400 reads, so a read now waits for as long as the queue advances.
A relay cannot tell a link from a stream. A link carries a probe every 25 s, so the relay closes only what has been idle for 35 s.

## A waiting volume

Bypass links already reached every member. Two conditions still prolonged the wait, and a test shows each.

- A member counted only at a moment when this device held all that it had announced. Its vector is now fixed when it is first seen, and outlasts the link.
- A recovering member never counted, since it may have passed the change to a member that had already answered, and then lost it. A survey of all members at once ended that wait, and [was unsafe](bugs/recovering-member-ends-wait-for-unknown-member.md) until that member's answer named the members that it knows.

A member that is switched off still ends the wait only by returning, by its retirement or by `volume accept`. The message names it.

## Measurements

`check fleet --devices 70 --browsers 0 --rounds 3` on 8 cores of a shared 32-core virtual machine: households of 32, 18, 9, 3, 3 and 2. One run each, so small differences are noise.
Runs A to C had a flight recorder in three devices, and D and E took thread dumps. Later builds also contain other work on background jobs.

| Run | Build | Return in seconds: half, 90%, last | CPU-seconds; least time on 8 cores | Violations, all of P2 | Links closed "after a wake" | Streams at the fuller relay; refused |
|---|---|---|---|---|---|---|
| A | `a5317254` | 27.6, 51.9, 59.2 | 344; 43 s | 52 | 107 | 232; 90 |
| B | The silence clock, reports on links, queues | 17.1, 41.0, 44.7 | 263; 33 s | 7 | 2 | 75; 0 |
| C | Also coalesced advertisements and dials, and a handshake gate | 12.7, 43.9, 45.5 | 277; 35 s | 10 | 0 | 80; 0 |
| D | Without the gate; [relay backoff](bugs/away-laptop-waits-for-relay-backoff.md) | 11.4, 35.5, 43.1 | 217; 27 s | 10 | 1 | 80; 0 |
| E | Also [pings without the router's lock](bugs/read-waits-for-router-lock.md) | 9.0, 29.9, 44.6 | 190; 24 s | 6 | 0 | 55; 0 |

**The check still fails at 8.75 devices per core.** With 40 devices, 5 per core, `a5317254` and build D both passed, with returns of 8.8 and 9.7 s for 40 and 43 CPU-seconds. The median read took 21 and 30 ms there, and 25 ms in both A and E.

In run E the first 90% of the devices computed for 17% of the return, and each had 3.5 threads waiting for a core. The last was the killed desktop of the household of 32, whose start took 24 s.

| Share of the return's processor time, by thread (`perf`) | A | B |
|---|---|---|
| Network carriers | 41% | 28% |
| Index maintenance and other background jobs | 10% | 14% |
| The compiler | 11% | 12% |
| Applying changes | 8% | 12% |
| Blocking work | 8% | 10% |
| Requests | 5% | 5% |
| Of three devices' Java samples: TLS handshakes; topology | 35%; 6% | 13%; 11% |

**What failed.** The gate let one handshake compute at a time, oldest first, to keep carriers free for the links. It gained nothing in run C, and was removed. Faster curves were not tried: they are about half of a handshake.

**What stands in the way.** In run E, 65 of 79 threads that ran a request were waiting for a new stream. A read whose owner is slow dials every member as a possible holder, and a starved device needs seconds for those handshakes.
Asking holders on the links would avoid most of them, and is not built.

## On several machines

`check fleet --parts` at `f1aa1d03`: 500 devices with the unchanged load, on virtual machines with 8 cores, and the three relays on one more. One run each.

| Machines | Devices for each core | Result |
|---|---|---|
| 17 | 3.6 to 4.3, except beside the quiet household | No violation in 42,224 remote reads and 5,647 listings. Half of the devices listed everything after 3.8 s, 90% after 16.2 s and the last after 23.1 s |
| 9 | About 7.8 | P2 failed on all eight loaded machines: refused reads, stalls of up to 9 s among those printed, and listings of over 3 s. No other promise failed |

In the first run the return took 658 CPU-seconds. Up to the 90%, the devices computed for 464 of their 1,778 seconds, and their threads waited 4,978 s for a core.
The last were in the two households of 32, whose machines had no idle core for 50 to 60 s of the run. The other loaded machines had none for 10 to 40 s, so this is not yet a run without saturation.

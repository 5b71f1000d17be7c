# A backlog over links with delay and loss

**Problem.** With one request outstanding, no receiver behind a delay ever measured the 8 MB/s that [ends a lease](upload-once.md). Every relay
therefore served one peer, and the household formed a chain, often with a phone at its head, in which each hop idled a round trip per response.

**Method.** Ten cold processes in network namespaces, joined by a throwaway user-space switch: a wired NAS, three computers at 200 Mbit/s, 8 ms and 0.1% loss,
and six phones at 20 Mbit/s, 30 ms and 0.5% loss. One computer returns with 300,000 changes, 3.9 MB. "TCP" copies 3.7 MB from the NAS to all phones.
The 32 cores had a load of 34 to 66 from other work, which shows in the results.

| CUBIC, seconds from the interface coming up to the slowest device | Runs |
|---|---|
| One source, one request | 22.1, 29.1, 23.2 |
| Ranges from all holders, alternating with those | 3.05, 2.86, and 7.62 at a load of 64 |
| The final code | 3.07, 2.73, and 5.50 at a load of 66 |
| TCP | 4.6 to 7.3 |

Under BBR it took 3.44 s against TCP's 1.69, and 3.65 s with the NAS frozen halfway, though it was not the main relay in that run. With the laptop at 20 Mbit/s it took 2.59 s and 1.05 copies.
On 14 separate machines, before the last two changes below, a silent return took 2.97 s under BBR (TCP 2.81) and 3.49 s under CUBIC (TCP 8.58).
Two more rounds under BBR took 2.78 and 3.27 s (TCP 2.12 and 2.52).

## One connection, several, or several sources

| CUBIC, one phone's download | Median | Slowest of six |
|---|---|---|
| One plain TCP connection | 2.76 | 4.85 |
| Two, per connection | 1.77 | 3.16 |
| Four, per connection | 1.50 | 2.47 |
| Several sources, with detection, relaying and applying | 2.44 | 2.73 |

Several sources give about what four connections would, need no handshake, and also cover a slow or frozen source. Several connections to one peer were
therefore not built. They would help when few peers are awake: from two sources a phone took 2.5 and 5.9 s, and 8.6 s at 60 ms and 1% loss, where TCP took 14.8.

## Steps

| Step | Result |
|---|---|
| Ranges, windows and repeated requests | 32.5 to 4.2 s. A slow laptop uploaded 2.6 copies |
| A link is fast only over a whole interval; the origin is spared if two relays exist, and refuses distant peers that lag | 1.25 to 1.4 copies. But the NAS applied the same rule to the phones: 5.7 s |
| A relay refuses only once its pings to all peers are queued | 3.3 s and 1.05 copies |
| A request is repeated only while its source delivers nothing | On separate machines the NAS had downloaded 6.6 MB of 4.8, presumably for responses that waited for its apply thread. Here the largest download fell from 4.4–4.7 to 4.3–4.4 MB |
| Two parallel sources, and one more per 4 ms of round trip, instead of always six | An edit during a full-speed crawl, without delay: the median was 30 and 284 ms with six, and is 36; p99 was 262 and 737 ms, and is 208. One source had 37 and 93 ms |

## Costs and misses

- That p99 is still worse than with one source. The runs were too noisy to say by how much.
- On loopback one peer got the backlog in 0.82, 0.60 and 0.47 s, against 0.83, 0.51 and 0.39 before. Four devices took 8.0 (at a load of 64), 1.7 and 1.0 s, against 1.3, 2.4 and 0.9.
- With only four phones awake, the slowest took 3.18 s against TCP's 1.71: the origin serves a phone only once it lags.
- Content reads still have their own estimate of the link and their own pings, and state transfer its own choice of source.

## Announcements

Every receiver announced each edit to every peer: 992 messages for 32 devices. Announcing only at the next probe would have left `changes_behind` stale for 25 s
and delayed relaying as long. The origin now collects the announcements and names the holders, which takes 124 messages, the pushes included; `SyncEngineTest` counts them.
Holders are named by run, not by device, so a restored or cloned disk is never credited with a change. Pulled changes are still announced to everyone.

# Where the time goes: phones

`./hometree bench-phones backlog`: a laptop returns with 300,000 changes to 3 million files and 200 rule folders. A NAS on two cores feeds six Chromiums, each with a quarter of a core at 20 Mbit/s.
Times are seconds from the reconnection. With six phones, "90%" is the fifth. [Storing deltas](phone-delta-storage.md) has the changes between the tables.

## The limit: 3.2 s

| Step | Least time | How it is counted |
|---|---|---|
| The NAS applies the backlog | 0.8 s | The fastest apply of a two-core device without other work |
| It evaluates the rules for the new rows | 0.2 s | 200 rules, 190,000 rows, 10 ns each, on two cores |
| The link carries 4.2 MB | 1.8 s | 20 Mbit/s. Deriving blocks, and the phone's 0.2 CPU-seconds for TLS and storing, can overlap with it |
| The phone commits and lists | 0.4 s | Two round trips, one fsync, and 0.08 CPU-seconds under the quota |

## At `55c1859c`: 10.5 and 11.1 s

Two rounds on six reserved cores of a busy machine, with a profiler on the NAS. The table has the first.

| Phase | Half | 90% | Last |
|---|---|---|---|
| The NAS has applied the backlog | 2.4 | | |
| First byte of the delta | 6.1 | 6.2 | 6.8 |
| Last byte | 8.3 | 8.3 | 9.0 |
| Stored and published | 9.9 | 10.2 | 10.8 |
| Listed | 10.1 | 10.5 | 11.1 |

| | Computing | Receiving | On disk | Waiting |
|---|---|---|---|---|
| The slowest phone | 10.0 s: its quota was used up | 0.04 s | 0 | 0.9 s for the apply, 0.04 s for the delta |
| The NAS | 15.6 CPU-seconds: both cores until the last byte | | | |

A phone's time counts as receiving or on disk only while it does not compute, so the table shows the bottleneck and not the overlap.
The NAS's CPU-seconds: compilers 3.1, checkpoint and sealing 2.5, rules 2.0, collector 1.9, blocks' values 1.1, annotations 0.8, applying 0.8, following moved files 0.7, encoding and DEFLATE 0.9, clutter 0.4.

**Why the last was last.** The tail is 0.6 s, and is no property of a phone: the last one was still working on a smaller sync when the delta was ready.
In a third round, one phone took 15.9 s instead of 11.7 s. The NAS had sent nothing for 4 s, so the page aborted its request and slept for 3 s.

Both sides were busy, so both need less to do.

## With undecoded segments: 7.0 to 10.3 s

| Phase, in a second backlog | Half | 90% | Last |
|---|---|---|---|
| The NAS has applied the backlog | 1.0 | | |
| First byte | 2.5 | 2.5 | 2.5 |
| Last byte | 5.1 | 5.2 | 5.2 |
| Stored and published | 6.3 | 6.4 | 6.4 |
| Listed | 6.7 | 6.8 | 7.0 |

The slowest phone computed for 5.4 s and waited for 1.6 s. The NAS used 7.7 CPU-seconds. A first backlog after the NAS's start took 8.5 and 10.3 s, with 9.8 and 11.6 CPU-seconds.

## At `2c9642ee`: 5.7 to 7.1 s

An idle 32-core AMD EPYC, three runs in turn with 0.3.0. Each began with a copy of one new household and a first sync. 1,320 pages of the six stored trees equalled the NAS's after each run, in two of them without a sync after the kill at "listed".

| | 0.3.0 | `2c9642ee` | Target | Limit |
|---|---|---|---|---|
| A first backlog | 69.4, 75.2, 70.5 s | 7.0, 5.7, 6.0 s | 5 s | 3.2 s |
| A second one; the third right after a restart of the NAS | | 7.1, 6.2, 7.1 s | | |
| Bytes for each change, with all headers and the page's other requests | 95 to 103 | 14.7 to 15.0; then 15.8 to 16.4 | 14 | |
| The NAS's CPU-seconds | 95 to 99 | 7.4 to 10.4 | 3 | |
| First sync | 98, 102, 104 s; 126 MB | 27.4, 26.9, 25.4 s; 43.9 MB | 25 s; 48 MB | 18 s on the link, after the page's start |
| Browsable | 5.8 to 6.0 s | 4.9 to 6.0 s | 3 s | |
| A tag, the first after a backlog included; 20 samples | | 0.31 to 0.55 s | 0.3 s | About 0.15 s: three round trips, the rules and an fsync |
| The first tag after a restart of the NAS | | 7.1, 9.2 s | 0.3 s | |

Only the third run let the phones finish their idle work, which took 76 to 81 s, before its backlogs.
The laptop reaches the NAS over loopback and returns by `sync resume`. The NAS has no limit on memory or disk operations, its files are generated, and each page had just synced.
With `--round-trip 60 --loss 1` under BBR, in one checked run on six cores of a busy machine, a first sync of 3.1 million files took 27.7 s and a backlog 6.1 s.

| Phase, in the slowest backlog (7.1 s) | Half | 90% | Last | The last, in all six backlogs |
|---|---|---|---|---|
| The NAS has applied the backlog | 1.0 | | | 0.9 to 1.7 |
| First byte | 1.0 | 1.0 | 1.0 | 1.0 to 1.7 |
| Last byte | 3.4 | 3.4 | 3.5 | 3.5 to 5.5 |
| Stored and published | 4.9 | 4.9 | 5.1 | 4.6 to 6.2 |
| Listed | 5.5 | 5.6 | 7.1 | 5.7 to 7.1 |

| The slowest phone | Computing | Receiving | On disk | Waiting for the apply | For the delta |
|---|---|---|---|---|---|
| In that backlog | 6.7 s | 0.02 s | 0 | 0.3 s | 0.03 s |
| In all six | 4.6 to 6.8 s | 0.02 to 0.2 s | At most 0.01 s | 0 to 0.7 s | 0 to 0.15 s |

**Why the last was last.** It computed more: 1.2 to 1.7 CPU-seconds, although the delta alone costs 0.42 when it is replayed without the page.
In a profile of the commit before, the rest was the open folder's listing, which derives the indexes of segments that the phone has had no idle time for.
"Listed" is a `stat` by path on the published tree, and shares the processor with that listing, so it follows publication by 0.4 to 2.1 s. The final runs were not profiled.

## What stands in the way

| Target | Obstacle | Measurement |
|---|---|---|
| 5 s | The phone's quota: 5 s are 1.25 CPU-seconds | The delta takes 0.42 of them, of which the compiler and the collector of a new browser take 0.1. TLS and the page's listings take the rest |
| 3 CPU-seconds | No stage dominates | Of 7.7 in a second backlog, a few commits earlier: blocks and annotations 1.3, the collector 1.0, rules and the view 1.1, encoding and DEFLATE 0.9, compilers 0.8, applying 0.5, clutter 0.5, and 1.1 for sealing and moved files, which now wait |
| 14 bytes | An edited file's row is sent whole, and so are an entry's annotations | Of 4.22 MB: names 1.60, sizes and times 1.31, annotations 0.42 and their hashes 0.22. Framing adds 6% |
| 25 s, and 3 s until browsable | The link starts after 5.5 to 6.5 s, and then is the limit | Signing in, two navigations and the service worker cost 1.6 CPU-seconds, a third of them in the browser process |
| 0.3 s for a tag | About 0.13 CPU-seconds for each change, spread over requests, transactions and rendering | No function has a tenth. The whole manifest is written for each change |
| The same after a restart | The NAS evaluates all rules and derives all blocks before it knows what differs | 7 to 14 s in all runs. Stored digests would not help while a start must evaluate the rules; stored matches would |

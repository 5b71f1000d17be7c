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

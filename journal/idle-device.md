# An idle device

**Problem.** An idle device took 66 threads, 190 MB of anonymous memory and 0.5 to 0.7% of a core. T11 allows 0.2%, and 500 such devices did not fit on one machine.

**Method.** `experiments/device-cost/idle.py`: a household with default settings, discovery and 200 files each, 70 to 130 s after its last change, on 26 cores at a load of 50 to 100.
CPU time and wake-ups are the kernel's counts for each thread.

## Where it went

| Origin, on `55c1859c` with 8 devices | Threads | % of a core | Wake-ups per second |
|---|---|---|---|
| Blocking pool: 7 link readers, the TCP, UDP, netlink and inotify loops, and idle workers | 19 | 0.236 | 7.4 |
| JIT compilers | 2 | 0.098 | 5.6 |
| Timer | 1 | 0.086 | 6.6 |
| Apply and maintenance | 2 | 0.042 | 1.7 |
| The JVM's housekeeping | 12 | 0.022 | 5.6 |
| G1, almost all parked | 13.5 | 0.000 | 0 |
| JmDNS; Jetty; RocksDB; cleaners and the JDK's delay scheduler | 4; 5; 3; 4 | 0.004 | 0.4 |

We expected JmDNS, the readers and the collector's threads to matter. They are parked, and cost only process IDs. A profile had no peak either: a fifth was the volume's probe, a quarter the compilers, and the rest six polling jobs
and their wake-ups. Code that runs every 2 s is interpreted and out of every cache, so one round of polls took about 6 ms, and each compilation that its counters trigger adds to that. The cost follows the number of rounds.

Of the memory, 57 MB were the AOT cache: the JVM maps it at a random address and rewrites its pointers.

## Changes

| Change | Gain | Cost |
|---|---|---|
| The poll interval is a quarter of the time since the last request or commit, from 2 to 10 s. One timer starts the jobs 20 ms apart, so one thread runs them all | Blocking pool 0.24 to 0.04%, compilers 0.09 to 0.06%, timer 0.09 to 0.065% | An idle device notices a mount, or without netlink a new address, up to 8 s later |
| `ArchiveRelocationMode=0` for every device; only small ones had it | 57 MB become shared and evictable | The cache's address is predictable, as it was by default up to JDK 19 |
| Monitor deflation and the service thread's clean-up every 10 s | 5 wake-ups a second, 0.018% | None seen |
| Idle workers end after 15 s instead of 60 s | Fewer threads after a burst | A thread is created more often |

| Rejected | Why |
|---|---|
| `ParallelGCThreads=4` | Five fewer threads and no CPU time. It would oversubscribe two cores, and the JVM has no option for a maximum |
| `G1HeapRegionSize=2m`; `-Xms32m` | 144 to 151 MB either way |
| Link readers on virtual threads | Not built at first. A parked reader costs no CPU time, and the JDK's pollers and carriers would replace the readers of a household of six one for one |
| Advancing a volume's "last seen" time without a probe | It bounds when a file was deleted, and would be false after an unnoticed swap of the root |

## Threads under load

A household of 13 under a light load had 70 to 110 threads per device, so 500 devices would have needed 45,000 process IDs. A thread dump had 13 link readers, 12 servers of idle content streams, and 40 idle workers that dials had left:
an attempt takes two or three threads. The streams exist because a listing asks every owner for its volumes' state.

| Change, each on top of the last | Threads per device, 27 to 47 devices under load |
|---|---|
| Before | 69 to 112 |
| The transport's tasks on virtual threads; a content stream keeps a platform thread from its first read | 59 to 65 |
| Idle workers end after 3 s, one `Cleaner`, `--finalization=disabled`, and the fleet's [compact JVM](500-devices.md) | 42 to 50 |
| A content stream has a platform thread only until it pauses for 1 s | 37 to 48; 35 in an idle fleet of 500 |

So the virtual threads that the table above rejects were built after all: they gain nothing in an idle household of six, and half of the threads in a busy one.

- `--finalization=disabled` was removed again, so each count above is one too low. We had assumed that nothing has a finalizer; ImageIO does, and every thumbnail failed.
- A virtual thread is not preempted, and native calls hold its carrier. Reads and uploads therefore run on platform threads, a tunnel yields after each full buffer, and there are two carriers more than processors, up to 10.
- With the JDK's default pollers a message wakes three threads instead of one. At a load of 200, edits took 15 to 25% longer at the median. With `jdk.pollerMode=SYSTEM_THREADS` it wakes two.
- A backlog to one peer still took about 15% longer at a load of 100 to 200, in 9 of 13 concurrent pairs. A link now reads and writes on platform threads from its first frame of 8 KB until such frames pause for 1 s.

On an idle machine with 32 cores, `bench t2,t8 --devices 3 --files 100000 --changes 100000`, three alternating runs of four rounds:

| | Platform threads (`f5bcae2e`) | Virtual threads |
|---|---|---|
| T2, s | 0.186 to 0.271 | 0.165 to 0.286 |
| An edit until the NAS shows it, median, ms | 6.0 to 8.4 | 6.0 to 8.1 |
| CPU-seconds of a run | 159 to 181 | 163 to 174 |

That comparison was not repeated on busy cores.

## A start with 50 pages

`experiments/device-cost/measure.py` on a small device with 3 million files and no peer, on two cores of a machine at a load of 200. Each run of `54846531` ran at the same time as one of the new code, on other cores.

| | CPU-seconds to the first page | With 50 pages | Anonymous MB | Mapped files, MB |
|---|---|---|---|---|
| `54846531`, three runs | 4.8 to 5.5 | 12.3 to 12.5 | 232 to 239 | 371 |
| With the changes above, three runs | 2.5 to 3.2 | 9.8 to 10.2 | 225 to 227 | 549 to 551 |
| With `TieredStopAtLevel=1`, two runs | 2.0 to 2.1 | 8.5 to 8.8 | 222 to 235 | 548 |
| With 20 times the optimizing compiler's thresholds, two runs | 2.3 to 2.4 | 9.8 to 10.4 | 228 to 243 | 551 |
| With the serial collector, two runs | 2.2 to 2.4 | 9.4 | 207 to 211 | 549 |

**The targets of 6 CPU-seconds and 400 MB are missed.** The gain over the release is that of the index; the pages themselves fell from 4.0 to 1.2 s. By thread, the 10 s are: the compilers 3.4, the scanner's baselines and rescan and the benchmark's synthetic volume 1.8,
maintenance 1.4, the pages 1.2, the main thread 0.65, replication workers 0.4 and collection 0.25. Without compilers, rescan and maintenance, which is the roofline, about 3.5 s remain.
Neither compiler option was kept: the first makes TLS and a backlog several times slower, and with the second the slower code used up what the compiler saved.
The mapped files are evictable. Why there are 180 MB more of them than in the release was not traced.

## Where the idle cost stands

| `idle.py` | % of a core | Threads | Anonymous MB |
|---|---|---|---|
| `54846531`, 4 devices, two runs on 26 cores at a load of 230 | 0.39 to 0.55 | 62 | 167 to 175 |
| With all changes above, at the same time | 0.19 to 0.28 | 58 | 150 to 161 |
| 3 of 6 members off, one run at a load of 110 | 0.33 to 0.35 | 62 | 153 to 164 |
| `11f352f7`, 6 devices, one run on an idle virtual machine with 8 cores | 0.41 to 0.50 | 59 | 156 to 159 |

**The target of 0.2% is missed.** On 8 cores G1's refinement thread woke 20 times a second and took 0.16%; on 26 cores it slept, except with `ParallelGCThreads=4`. `-XX:-G1UseConcRefinement` [removed that cost before](jvm-options.md#twenty-options), and should be tried again against T1.
The rest is the timer (0.06 to 0.075% for 3.6 wake-ups a second), the polls (0.06 to 0.07), the compilers (0.045 to 0.07) and the apply thread (0.025).
The roofline is the 1.25 wake-ups a second that detect a suspend, about 0.025% at this cost per wake-up.

An idle device with 3 million files was not measured. At a load of 200, `bench t11 --devices 3` found 17 and 23% of a core and 37 to 51 MB an hour after its two minutes of settling; `54846531` had 0.52%.
The devices were probably still comparing copies, which the release does less of. [Later measurements](background-work.md#an-idle-device) have real files.

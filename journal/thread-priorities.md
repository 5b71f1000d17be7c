# Thread priorities

**Problem.** With a collector that hardly [pauses](collector.md), half of the slowest pages' time during T1 was the request's thread waiting for a processor (`/proc/thread-self/schedstat`):
18 of 37 ms on computers and 42 of 80 ms on phones, with 14 devices on 32 cores. Applying, decoding and compiling saturate the cores, and a request had no larger share than any of them.

## Options

Mean of the slowest 2% of pages during T1 in milliseconds, and its wait for a processor. One run each.

| Set-up | Change | Computers | Phones |
|---|---|---|---|
| 3 devices, 6 cores, G1 | None | 16.8 (7.1) | 26.6 (10.9) |
| | The JIT compilers at nice 19 | 19.1 (5.9) | 31.5 (11.6) |
| 14 devices, 32 cores, no AOT cache | None | 36.7 (18.1) | 80.2 (42.3) |
| | HTTP threads ask for time slices of 0.5 ms (`sched_setattr`) | 49.6 (25.1) | 78.4 (40.4) |
| | That, and the compilers at nice 5 | 42.6 (18.9) | 68.6 (31.7) |
| 3 devices, 4 cores | None, but with a profiler attached | 19.4 (12.9) | 38.8 (13.5) |
| | The compilers, the apply thread, and the background and scan pools at nice 7 | 10.5 (5.7) | 19.7 (5.2) |

- **Nice 19 starves the compilers.** After a start under 60 pages a second, the phone scanned unsorted listings in slow code, which left nothing to compile it with: its p99 was 3.3 s.
- **Short slices** shorten the wait to be woken, but a page then needs several of them, and its share stays the same. They would also need a native call in each HTTP thread.
- **Lowering the compilers alone** gains little, because replication takes what they give up.

The chosen values alone, with G1: `bench t6,t1 --devices 3 --seconds 2 --rate 30 --no-verify` on 4 cores, with `-XX:ThreadPriorityPolicy` at 0 and 1 alternating. Two runs each of three rounds;
a third pair did not start, because its port was taken. Medians and ranges over the rounds.

| | Without | With |
|---|---|---|
| p99 during T1, computers, ms | 63 (36–95) | 28 (17–35) |
| The same, phone | 41 (28–69) | 16 (9–41) |
| T1, seconds | 1.06 (0.83–1.68) | 1.01 (0.79–1.31) |

With 14 devices on 32 cores, three runs each, the phones' p99 during T1 went from 26 (16–63) to 20 (14–33) ms, and during the full-speed crawl from 57–68 to 51–61 ms.
There the computers also changed [collectors](collector.md), so G1 with these priorities has not been measured at that size.

## Decision

All bulk threads and the compilers get nice 5, a third of a request's weight: they keep their shares relative to each other, and cannot starve. The thread that maintains listings
keeps the normal priority, because requests wait for its locks and its sorts. The JVM sets the values itself, on Linux only. Its options are chosen so that root gets no
more than other users. A thread inherits its creator's value, so a few others, such as the dialer of a new member, run at 5 too.

Rejected without building:

- **Serving pages from the last state whose members are ready.** Every acknowledged edit and every `stat` would have to advance that state at once, or a client could see a folder go back.
  At 5 edits a second, over 1% of the pages would still wait.
- **Updating members before a snapshot is published.** That moves the same wait into each commit, and so into T1.

The apply thread later returned to the normal priority, because every edit waits for it: see [edit latency](edit-latency.md#shorter-responses-after-all).

## The tail during a first crawl

Against the release, `bfc5489` had a longer T5 tail: 60 to 168 ms against 39 to 56 during the paced crawl. To find the option behind it,
`bench t5 --seconds 6 --enforce-phone-memory --no-verify` ran with 14 devices on an idle 32-core machine, alternating, three runs each. p99 in ms:

| | Defaults | `-XX:ThreadPriorityPolicy=0` | The JDK's `Tier2` thresholds |
|---|---|---|---|
| An edit before the crawl | 39, 131, 221 | 38, 86, 44 | 87, 71, 57 |
| Paced | 27, 79, 40 | 20, 43, 107 | 89, 105, 50 |
| At full speed | 319, 78, 239 | 182, 60, 79 | 108, 57, 60 |
| A computer's page before the crawl | 49, 242, 279 | 30, 57, 52 | 89, 70, 71 |

The medians of an edit hardly differ. The paced loss did not repeat, but all five figures over 200 ms came with the defaults, which combine the
lower priorities with the late optimization. A thread at nice 5 that holds a lock or delays a safepoint would explain that; it was not traced.
Each p99 rests on 120 to 300 requests, so this decides nothing. The priorities stay, for their gain during T1, until longer runs compare both effects.

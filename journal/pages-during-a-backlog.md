# Pages during a backlog

**Problem.** During [T1](where-the-time-goes.md), the slowest 1% of pages took 150 to 270 ms even on computers with idle cores, so the wait was not for a processor.
A request reads the newest snapshot, and a rule folder needs its name columns, copies and clutter. Deriving those costs as much as applying, so the apply thread ran several commits ahead, and a request waited for all of them.

**Method.** Two households of 14 machines. Every device restarted with another variant before each round. The figures are the p99 of all pages of a round, in ms, without the machines that lost over 0.6 s to other guests.
A round has 150 to 750 pages per column, so these are close to maxima. The time is that of the median such small device.

| Variant | Small devices | Computers | Time, s |
|---|---|---|---|
| Commits of 16,384, no pacing | 110, 110, 111, 216, 219 | 150, 156, 161, 190, 270 | 2.35 to 2.71 |
| Commits of 8,192, and the listings in use updated with each | 187 | 147 | 2.43 |
| Commits of 8,192; decoding and maintenance at nice 5 | 137, 180 | 107, 183 | 2.54, 3.01 |
| The same, and the compilers at nice 5 | 90 | 63 | 2.78 |
| Commits of 16,384, at most two unprepared | 374 | 118 | 2.37 and 3.10 (two devices) |
| **Commits of 8,192, at most two unprepared** | 101, 117 | 84, 91 | 2.07 to 3.25 (four devices) |
| Commits of 4,096, at most two unprepared | 100 | 77 | 2.67 |

`ReaderPacer` halves the computers' tail and needs no priorities of the operating system. Its cost to T1 is within the noise of these machines. It acts only while a client is browsing.
Lower priorities for the compilers did as well for pages, but decoding then stayed in slower code (0.70 CPU-seconds against 0.49), which cost T1 about 0.35 s.

The gain depends on the machines. On a third household, whose processors needed 40% longer, six cold rounds with the pacer gave 132 to 223 ms on small devices and 101 to 291 on computers. It had no round without.

## What stands in the way

T6 asks for 10 ms, and 50 ms on two cores. A page of a rule folder now waits for up to two commits' preparation, updates the rule's matches through the rows since its last use, and sorts the rows that no sealed segment covers yet.
That is 25 to 40 ms of processor time, and a saturated small device gives a thread two fifths of a core.

Only answering from an older, fully prepared state would avoid it. Then `status`, `stat`, session tokens and the acknowledgement of each edit would all have to lag with that state, or a client could see a folder go back. That was not built.

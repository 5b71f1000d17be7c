# One policy for background work

**Problem.** A NAS that had just started read 1,017 MB for an index of 405 MB while five phones waited for 72 to 119 s. The scrubber, the store's verification, the scanner, a backup's plan, copy groups and the sums of `du` all ran meanwhile.
`LoadSignal` had six tests for "busy". A phone's delta passed none of them unless a peer's backlog had preceded it. Any call for a view of the tree passed one for 5 s, so polls paused the comparer. The scanner and the backup asked none.

The question for a run at full size: with 3 million real files and a cold disk of 200 IOPS, what does a client gain, and what does an idle device still do?

## Options

Only the chosen ones were built.

| Question | Rejected | Chosen |
|---|---|---|
| What is load? | "A request in the last 5 s": one `stat` a second from a mount would cut a backup's speed to a fraction | A request in flight, and three times its duration afterwards, up to 0.5 s. If background work slows a request, it counts for longer. A write that waits for its client does not count |
| Is bulk work load? | It was. But a comparer's or a backup's own commits would pause it | Only for sealing, which commits nothing. Otherwise it postpones work whose result it would outdate |
| Which share? | Stopping altogether starves under constant load. A quarter for each job is one and a half cores for six jobs | One share for all: each pause is reserved after the previous one. A twentieth for 30 s, then a third |
| When does that period start again? | At any idle moment: a client with short gaps would keep the share at a twentieth | Busy time minus idle time |
| The disk | I/O priorities need a scheduler that honours them | A slice is wall time, so it includes the wait for the disk |
| Locks | Pausing only where no lock is held needs every job to be resumable | Each pacer knows who can wait for its work or its locks, and then does not pause |
| A rescan | Sleeping in its workers would delay a saved file. Pacing it under constant load would leave directories unwatched for minutes | Its listings are set aside, only in the first 30 s of a load, and only after 10,000 entries without a change. That one rule exempts first scans and small volumes |
| A fixed period of grace after a start | It delays the rescan of a device that no phone visits | The phones' trees are prepared at once, and that counts as load |

The intervals between two runs of a scrub, a backup's plan, a pin's plan and the comparer's search remain multiples of the last run's duration. They limit how often work is repeated on an idle device too, and have no test for load.

## Measurements

One device with 3 million real files (`experiments/device-cost/create_home.py`), no peer and no backup, on 2 cores of a shared 32-core virtual machine at a load of 40 to 100. `a5317254` alternated with `b67bf5e2`, which has the policy and nothing else.

| | Before | After |
|---|---|---|
| A cold disk of 200 IOPS: searches answered in the 25 s after the first page | 1,328; 848; 879 | 1,662; 975; 1,178 |
| MB read until then | 514; 512; 516 | 341; 331; 323 |
| The same disk: the first page, then 50 pages, in s | 11.3 and 7.0; 8.0 and 4.0 | 10.7 and 7.0; 10.0 and 5.3; 7.8 and 4.3 |
| A small device's start and 50 pages, CPU-seconds | 11.5; 12.8 | 15.7; 13.5; 12.5 |
| The first scan of 500,000 files on tmpfs, s | 6.6; 7.3; 6.1; 7.8 | 6.5; 7.2; 7.4; 8.2 |

The first run before is left out of the third and fourth rows, because it rebuilt the index for another heap size.

**A wrong guess.** Once bulk work was no load, sealing got a fixed delay of 200 ms during a crawl. Five more pairs showed that the first scan had become slower: 6.8 to 8.0 s against 6.2 to 7.1.
Sealing now treats bulk work as load. With that and the filter below, on `686fd1f6`, which has other changes too, four pairs took 5.4, 6.3, 6.1 and 6.4 s against 6.2, 6.7, 6.6 and 6.3.

**The first 10 s gain nothing, and the target of 10 CPU-seconds is missed.** Of 12.5, the scanner takes 3.9, mostly to load its baselines, the compilers 4.1 and the pages 2.2.
The load of the baselines is not paced: it holds the table's lock, and reads, uploads and the check of the volume's marker wait for it. It needs a table that is mapped like the index, instead of decoded and hashed at each start.
The inode log is also read twice. One item was cheap to remove: after each start, merging link groups looked up every file's identity in every volume, 13% of all Java samples in the first minute. A filter now selects the repeated identities first.

**Costs.** Under load, a file that was saved while the device was off, or in a directory that the start's rescan has not reached, is listed up to about 30 s later. The store's verification after a start can begin 30 s later; reads verify what they use as before.
A backup under constant load gets at most a third of the time, and commits no download during a plan. An idle host scrubs a backup without its former pauses.

## An idle device

Once its start has ended, that device uses 0.35% of a core, in one run of 100 s: G1's refinement 0.13, the compilers 0.07, the timer and the polls 0.06 each. A profile of another minute had 8 samples, and nothing that grows with the tree.

Windows that began 90 or 100 s after a start showed 39 to 43% for `a5317254`. We took that for a loop. CPU time by 10 s showed the rescan of a start instead: 100 to 130 CPU-seconds with cold inodes, which end after 70 to 120 s, with or without the policy, and then less than 1 CPU-second a minute.
That and the comparer probably explain the 17 to 23% that was measured two minutes after a start. A volume with more directories than inotify allows is rescanned every 10 minutes, which costs that much again; it was not measured.
`measure.py` had summed only the threads that were still alive, and so omitted the pools' threads.

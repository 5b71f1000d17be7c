# Streaming a delta, and preparing it before a phone asks

**Problem.** A device derived every changed block before it sent a byte, because the header listed the frames. The phone, which is the bottleneck, was idle meanwhile.
After a restart or a compaction, the first request derived everything, however long the device had been idle.

**Method.** The household of `bench-phones`: 3 million files, 200 rule folders and a NAS on two cores. Six Java clients on loopback kept only an inventory, so these are the NAS's times, and no phone's.
The old and the new build ran at the same time on different cores, three times, each from a copy of one state. Load averages were 50 to 110, and equal work varied by a factor of two.

## Where the time goes

CPU-seconds of the old build's second backlog of 300,000 changes, from async-profiler:

| Before the first byte | | Later, or beside it | |
|---|---|---|---|
| Annotations of about 60,000 entries | 1.8 | Encoding rows and annotations | 0.9 |
| Rules | 1.2 | DEFLATE | 0.6 |
| Values of the blocks | 0.7 | The collector; the compiler | 1.5; 1.2 |
| Classifying all rows as clutter again | 0.8 | Sealing segments; matching moves; applying | 0.4; 0.4; 0.4 |

No stage has a fifth of the total. At 100 ns for each of the 1.6 million rows of the touched blocks, deriving would take 0.2 s, and applying and DEFLATE 1 s as measured. The goal of 3 s needs gains in nearly every other stage.

## What each change gained

| Change | Measure | Before | After |
|---|---|---|---|
| Blocks are derived on demand, and each is sent at once. The header only estimates the frames, and a trailer ends the response | From the applied backlog to the first frame: a first backlog | 12.4, 10.6, 4.8 s | 4.9, 3.5, 2.6 s |
| | The same: a second backlog | 9.0, 13.2, 3.5 s | 6.8, 2.6, 3.0 s |
| | To the last frame, of all six backlogs | 5.0 to 17.2 s | 5.8 to 15.0 s |
| | CPU time until then | 7.7 to 14.3 s | 6.5 to 13.6 s |
| A background job derives the paired clients' blocks after a start, a compaction or a backlog | A tag, 60 s after a restart; two runs | 22.0, 9.9 s | 1.5, 0.8 s |

Streaming overlaps the NAS's work with the phone's, and saves none. The job waits for 5 s without bulk work, so a tag right after a restart gains nothing: it took 14 s in two runs.
The job costs a device with paired clients one derivation at each start, about 8 CPU-seconds here, even if no phone connects. Its gain after a compaction was not measured.

An index may build on one whose blocks are not derived yet. Otherwise a tag during a backlog would make a later phone wait for all of them.

## Other options

| Option | Result |
|---|---|
| A delta in the AOT training | Built and dropped. In one run, backlogs cost 12.9 and 13.5 CPU-seconds, and the first tag after a restart 21.6, which is within the spread without it |
| Storing the digests | Not built. The next change is found by comparing the folders' members, which a start must evaluate first: about 4 CPU-seconds |
| Keeping the blocks across a compaction | Not built. They hold row numbers, and the rules would be evaluated again too |
| Counting a delta as a backlog, so that maintenance waits | Not built. It would save about 0.8 s, but regular slow deltas would use up the 5 s in which a peer's backlog is urgent |

**Wrong guess.** The rows were expected to dominate. Annotations cost more, at about 30 µs an entry, because each passes through the details of `stat`.

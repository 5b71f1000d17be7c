# Recovering at the speed of the link

**Problem.** In [the fault check](final-check.md), restored and wiped phones at 20 Mbit/s needed 40 to 75 s, and P4 allows 60.
`bench p4 --devices 6` reproduces it: a restored phone, trimmed logs, and readers that saturate every phone's link. At `9e3c914` it took
**92, 109 and 115 s**. Local figures below are from 6 cores of a shared machine, with 3 million files.

## Causes

| Cause | Evidence | Change |
|---|---|---|
| The source was the other phone, which had reported a fast link before its link was limited | 85 and 102 s for one checkpoint | The receiver measures its source, and asks another for a manifest while the slow one keeps sending. Computers are tried first |
| Scattered changes touch every chunk, so a restored phone fetched the whole checkpoint, and a resumed transfer its copied range again | 670 of 675 chunks | The source drops the records that the receiver's vector covers from each chunk |
| Two chunks in flight, behind the readers' queues | Reasoned, not measured alone | 16 |
| The merge held the apply thread: 15 to 33 s from its start until ready on the check's machines. That fits the phone that answered nothing for 32 s, whose log is gone | 4 to 6 s locally | A whole checkpoint loads into a new index in the background; the apply thread then needs 10 to 30 ms. A filtered one has less to merge |
| Each changed record was decoded and merged | 2.4 to 2.7 s for a sixth of the files | A record whose only local leaf the source has seen is appended as it arrived: 0.5 to 0.6 s |
| After the checkpoint, the log came from any relay, and compaction began at once | 1.4 to 2.2 of 2.45 MB/s in the check | The log comes from the checkpoint's source, and compaction waits |

`bench p4 --devices 6` took 9.2, 9.3 and 9.8 s with the first four changes, and **5.0, 5.2 and 5.4 s** with the fifth, then under a 512 MB memory limit and with other
changes of the same day. In both runs the first source was a computer, so they show the filter and not the change of source, which only tests and the simulator exercise.

The first version of the fifth change put a revision into its own history when two stages both brought it. 491 of 3,000 simulator seeds failed.

## Options for a restored device

| Option | Cost | |
|---|---|---|
| Keep the log although every member has confirmed it | Disk on every device, which T14 cannot spare, and it helps only a recent backup | Not built |
| Encode a checkpoint for the receiver's vector | The first byte waits for all of it, and the source keeps state | Not built |
| **Filter each stored chunk on request** | The source decodes the whole checkpoint | Stateless, so resumption is unchanged |

A filtered checkpoint cannot be served, so the device writes its own afterwards. A device with under an eighth of the changes therefore fetches the chunks unfiltered.

## The check's household is not the reference household

With the filter, the check's restored phones still received 60 MB of checkpoint and 60 MB of log. Our first guess was that something was sent repeatedly.
The checker pads each tag with a note of 12,000 random bytes: 8,741 of them were 105 MB of live data beside 31 MB for the files. The link's
minimum there is 47 s for a restored phone and 57 s for one wiped near the end, not 12 s.

## A new phone (T4)

| | Before, published | Now |
|---|---|---|
| Fast link, a checkpoint exists | 6.1 s | 3.0 s on a quiet machine; 3.7 to 4.9 s with a profiler |
| 20 Mbit/s; the link's minimum is 12.5 s | 18.1 s | 14.4 to 14.5 s |

Start-up became faster at the same time, by about 0.5 s. The phone's two cores are saturated on a fast link: 37% decoding and appending, 33% JIT compilation, and 13% TLS,
because AES-GCM is interpreted or pure Java until C2 compiles its caller.

**Just after a crawl** no checkpoint exists, and the phone replayed 4.7 million changes: 15.5 bytes per file in place of 10, and 4.9 to 6.8 s. When the source
trimmed that log halfway, the phone merged a checkpoint on top: 7.6 and 8.5 s. The limit of the log now doubles while a peer fetches it, and a new device
asks for a checkpoint. Three alternating runs of `bench t4 --devices 2`, while other work made the machine over twice as slow:

| | First phone, s | Second phone, s | Bytes per file |
|---|---|---|---|
| Replay the log | 10.3, 12.8, 10.8 | 11.6, 7.9, 8.2 | 15.6; 10.4 to 13.0 |
| **Ask for a checkpoint** | 11.7, 11.0, 12.3 | 7.2, 6.4, 7.5 | 10.0 |

The first phone gains nothing on a fast link: it waits 4 to 6 s of those for the checkpoint. The change stays for the bytes, which are 7 s at 20 Mbit/s, and because the phone
need not compact afterwards. Writing takes 4.2 s on one thread of that machine, 1.3 s on six, and 2.7 s on six in cold code. Its first parallel version bounded a segment only by rows,
which with large notes could have filled a phone's heap.

## The final code, on a loaded machine

The figures of 3.0 s and 5.2 s are from `6d61439`. The machine was not quiet again afterwards: at a load average of 17 to 32, that same commit took 8.3 to 10.0 s for a new phone.

| `--devices 3`, at `39e3805` or `5fea338` | Seconds |
|---|---|
| New phone, fast link, a checkpoint exists | 5.7 to 10.5, over ten rounds |
| The same just after the crawl, 3.3 to 4.4 s of it for the checkpoint | 10.9, 11.8, 12.7, 13.8 |
| New phone at 20 Mbit/s | 15.1, 15.2 |
| `p4` after four backlogs, with the memory limit | 11.7, 17.4 |

**A new phone in under 6 s just after a crawl is therefore not shown.**

## Sending a checkpoint while it is written

The source answers with the manifest of the chunks that it has stored so far, and the receiver asks again until the manifest is complete. No message was added.
The source checks its index only at the end, so the receiver never publishes or builds on chunks whose complete manifest it has not seen.

Two processes that see 2 processors, a million generated files just after their crawl, 20 Mbit/s without delay, three simultaneous pairs of runs, timed from the phone's first answer.
The link alone needs 4.6 s.

| | First 100 KB, s | All files, s |
|---|---|---|
| Complete checkpoint first | 1.9, 2.0, 2.2 | 6.6, 6.8, 6.9 |
| **Chunks as they are written** | 0.6, 0.6, 0.5 | 5.3, 5.4, 5.4 |

It does not help the wiped phone with 105 MB of random notes, which is bound by its link.

The simulator ran each background job as one event, so it could not reach this path. It now runs the world between some chunks. At first 2 of 200 seeds failed, one with a missing chunk,
probably because, on the simulator's one thread, the storage's monitor does not keep a bundle export out of a suspended checkpoint. With background jobs waiting, as they do for the real monitor, 1,000 seeds pass.

## Not done

- The link is idle while a filtered checkpoint is merged: 2.5 s in the check.
- A wiped device that changes its source after a sixteenth of the chunks merges on the apply thread.
- Compaction estimates the log at 12 bytes per change, so large values make the checkpoint older than intended.

## A recovering computer never caught up

With 2 KB notes on 14 machines, a wiped NAS stayed in recovery for the 290 s that it was watched, and a restored computer for 140 s.
Each used 1.2 cores and received almost nothing, and its peers kept closing their links for want of a reply. All 60 samples of the apply
thread were in `BatchQueue.getContiguousEnd`.

Batches just over the 2,048 bytes that are pushed make every commit announce itself to every peer. Each announcement made the downloader
look for the first missing change of each stream, which walked the 8 to 12 MB of one-change batches that waited for a dependency. Messages
then arrived faster than they were handled, and the responses that would have unblocked the queue waited behind them. The 12 KB notes of the
earlier runs made a sixth as many batches fill the queue, and the simulator charges no time for work, so neither showed it.

The queue now keeps the ends of its runs in a sorted set. While more than 64 messages wait, an announcement is only recorded. The two
changes were measured together: with the same seed and schedule the wiped NAS was ready in 6 s, and restored computers in 2 to 4 s.

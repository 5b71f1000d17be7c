# Memory that does not grow with the tree

**Problem.** Size alone ended the mount, `get`, `backup lost` and a small device: see the bugs of [clients](bugs/long-listings-exhaust-client-heap.md) and of [reports](bugs/concurrent-reports-exhaust-heap.md).
The question for a run at full size was whether any other command or endpoint does so at 3 million files, alone or 64 at once.

## Options

Only the chosen ones were built.

| For | Option | Verdict |
|---|---|---|
| Commands and the mount | Print or download as the pages arrive | A pager or a slow download lets the cursor expire, and `get` must refuse an existing file before it writes anything |
| | Drop what the mount has passed | `seekdir` needs the same snapshot |
| | Always encode to a file | Costs every small listing time, and fails on a full disk |
| | **`SpooledList`**: objects while a share has room, then compressed blocks in a file | Chosen |
| Reports | Reserve in the dispatcher, by route | It cannot know the size: `ls` of an album would wait behind `duplicates` |
| | **Reserve where the data is allocated**, from a `BulkPool` | Chosen. Up to 64 KB need no reservation |
| Hard links | A compact array for each request | Still 16 bytes per link |
| | Columns off the heap for each snapshot | Only a collection frees them, so a polled `du` would fill the disk |
| | **Two columns for each table**, rewritten for a new snapshot | Chosen. With a plain lock, a `du /` of 10 s held up every other `du`, so it has a read-write lock |

An iteration now scans the unsealed rows once per 16,384 entries. A warm `PROPFIND` of 60,000 unsealed files took 0.83 to 0.92 CPU-seconds, against 0.57 to 0.75 before; only the earlier build had its AOT cache.

## The sweep

`experiments/memory-sweep/run.py`, one run each, on four cores of a shared 32-core virtual machine, which other work also used. The device had two of them, a heap of 256 MB and a cgroup of 512 MB.
Of the 3 million files, 500,000 were lost, 200,000 were hard links and 50,000 had a conflict; 100,000 more were missing. There were 200 rule folders, and the NAS was reading capture dates throughout.
No process ended. "Working" means that the client left, after 35 s for a request and 75 s for a command, so that row does not show that it would have finished.

| Request | Alone, s | 64 at once | Peak anonymous MB |
|---|---|---|---|
| 15 reads of status and settings; `stat`, `content`, `digest`, `component` | Up to 0.1 | All in 0.5 s | 397 |
| `list` and `search`, 200 entries | Up to 0.6 | All in 3.2 s | 301 |
| The same, 10,000 entries | Up to 0.6 | All in 11.1 s | 292 |
| `du` of `/Devices`; a folder by day; 100,000 hard links | 1.7; 0.2; 0.3 | All in 3.0; 10.5; 7.8 s | 394 |
| `du /`, with the plain lock | 10.0 | 8 answered, 51 got 429, 5 working; busy for 24 s more | 328 |
| `duplicates`; `whereis` | 2.5; 0.2 | All in 1.3; 3.0 s | 398 |
| `missing` | 1.0 | All in 26.9 s | 353 |
| `missing`, 10,000 with suggestions | 10.7 | 3 answered, 60 got 429, 1 working | 295 |
| `conflicts`, 10,000 | 1.2 | 42 answered, 22 got 429 | 287 |
| `backups/lost`, 10,000 | 0.8 | All in 30.6 s | 281 |
| An archive of all photos, or its summary | 413 after 1.5 | 413 or 429 in 22.9 s | 387 |
| `bundle?all=true` | 0.5 | All in 9.4 s | 410 |
| `PROPFIND` of all photos | 30.0 | 16 working, 48 got 429; idle within 1 s of their leaving | 327 |
| `PROPFIND` of 100,000 files; of the days | 2.0; 0.1 | 49 answered and 15 got 429; all in 2.3 s | 401 |
| `offline/delta`, complete | 25.8 | All in 21.1 s | 415 |
| 10,000 edits; links; unlinks | 3.0; 0.7; 0.8 | 37; 58; 64 answered, and the rest got 429 | 447 |
| A folder or a clutter pattern | Up to 0.2 | All in 0.5 s | 423 |
| A pin of all photos | **413 after 34.9** | 4 got 413, 60 working | 417 |

The run was stopped there, before `verify`. The abandoned pins still waited for the `PinManager`, and ran one after another at 2,800 major faults a second: a full heap leaves too little page cache for a walk by name. That is open.

| Command | Result |
|---|---|
| `status`; `whereis`; `folder restore`; `bundle export --all`; `duplicates` | Up to 2.6 s |
| `conflicts`; `du /`; `backup lost` | 5.8; 11.2; 14.6 s |
| `tree` and `ls -l` of all photos | 38.4 and 44.6 s. With a full heap on the device, `ls -l` was still working |
| `ls -R`, `tree` and `find` of everything; `get` of all photos | Working |
| `missing`, and its `attach --suggested --dry-run` | Working: each page of suggestions scans all rows |
| The mount: `ls` of 100,000 files; of all photos | 2.6 s; working after 25 s |
| The mount: 64 of either at once | All working after 25 s |

Commands ran alone, with a heap of 128 MB, outside the cgroup. The sweep has no backup, managed volume or compared copies, and leaves out the routes that administer devices, volumes and access.

## The kill at 508 MB

The [kill of the full-size check](full-size-on-one-machine.md) was **not reproduced**. Its likely cause is a sum, because nothing related the memory outside the heap to a full heap:

| Part | MB |
|---|---|
| Anonymous memory under a load of edits, with no backlog | 447 |
| Of that, by native memory tracking: heap; direct buffers; code; the collector's `malloc`; stacks; metaspace | 256; 40; 23; 15; 11; 7 |
| Full pages that wait to be sealed, as a compaction produces them on a maintenance thread | 32 to 64 more |

With a heap of 256 MB or less, 8 MB of pages now wait, and 16 MB if the disk is behind. Its cost for the time of a backlog was not measured.

| A healed partition, with a listing client | Peak anonymous MB |
|---|---|
| Before, 1 million changes, a heap that never filled, no compaction | 335 |
| Before, 1.6 million changes, `-Xms256m -XX:+AlwaysPreTouch`; no compaction was seen | 454, and 480 before the partition |
| After, the same, through a compaction | 478 |

The last two runs did different work, so they show no gain, only that the device now survives that worst case. The margin is small.

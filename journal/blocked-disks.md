# A disk that blocks

**Problem.** With the FUSE daemon of one volume stopped, the device did not start, a ready pin was unreadable, 160 reads used up all 128 content streams, and hashing stopped on every volume. A system call cannot be cancelled, so no shared thread may make one on a volume.

| Option | Result |
|---|---|
| A hand-off and a timeout for every call, the scanner's too | Not built. `tryReadStatus` would turn a timeout into an absent file, and a marker write could complete after its scanner had moved on |
| Refuse all reads once a call is 10 s old | Not built. One lease (45 s), one slow fsync or one nested mount would fail reads that can succeed |
| One comparer for each volume | Not built. Each would search the whole index |
| The scanner's calls are only timed; all other threads hand off to a `DiskQueue` | Chosen |

Shared work still waits once for each outage, for at most 10 s: a shorter threshold would take every spin-up for a failure. An open and each read of a run are one hand-off each.

| On a loaded machine, alternating | Without the queues | With them |
|---|---|---|
| User time of `ScanBenchmark DIR 200000 linux 0`, s | 19.3, 16.3, 14.1, 12.7 | 18.2, 16.0, 15.3, 14.3 |
| Its first scan, s | 7.7, 3.9, 3.5, 1.6 | 8.4, 2.3, 2.6, 3.0 |
| Local read of 300 MiB, MiB/s | 298, 308, 376 | 255, 335, 411 |
| Local read of 2 KB, median in ms | 3.1, 1.8, 2.4 | 6.2, 3.0, 2.8 |
| Remote read of 300 MiB, MiB/s | 133, 139, 80 | 108, 105, 187 |

The scans are compared with the scanner's wrapper removed, and the reads with 0.3.0. The load average was 70 to 100 on 32 cores, which lengthens each hand-off.

**What went wrong.**

- `Path.toUri` reads the status of its path, so a constructor that seemed free of I/O blocked the start.
- `inotify_add_watch` ran under a lock that all volumes share, and can ask a FUSE server for permissions. This was found by reading.
- The search for a moved drive first failed every `volume rescan` while a portable drive blocked.
- Two tests told readers from the scanner by their thread, and the simulator hung on the queue's real threads until it got its own `DiskEnvironment`.
- Another device's read of a pinned file waited the owner's 55 s if it began before the disk counted as blocked. After 3 s a reader now polls the owner's volume report, and turns to its cache and to holders once that names the volume.
- The checker found that a rescan of all volumes, after a restart, waited 55 s for the one that blocked. It now goes on once that is unavailable.
- A thumbnail's decoder wrote its input to the state directory without a timeout. Each decoder now has a queue of its own, so that a late deletion cannot meet a later conversion.

**Tests.** `DiskQueueTest` and `BlockedDiskTest`. `./hometree check --blocked-disks` runs the whole check beside a stopped mergerfs on each device. The simulator's `BLOCKED_DISKS` is a scenario of its own, so that the seeds of `DISKS` keep their meaning. A simulated thread waits by running the world inside its call, so only one disk blocks at a time, and no file changes meanwhile. Two sweeps of its seeds 0 to 299, each with about 750 blocked disks, had one failure each. On `fe93ad98`, seed 69 blocked a disk between the deletion of an unhashed file and its return 11.3 s later, which the model expects within 10 s; no disk blocks in that interval now. Before that commit, seed 70 put an annotation on an unrelated file after a rotation and a swapped disk, in a round without a blocked one. Its cause was not traced, and later changes have altered that seed. On `27a1a5ed`, 599 of 600 seeds passed; in 402 a damaged index failed the search for moved drives, which did not run as a monitored job. With the timeout of `rescanAll` removed, 8 of 10 seeds fail.

**The state directory.** Under `fsfreeze`, every response waited to create its transfer file, and a remote read its cache file. `CacheDisk` skips those writes after 3 s. The test is `cases/content/frozen_state_disk_blocks_reads.py`. A read that only the cache can serve waited too, because a cache file is opened for writing, under a lock that a blocked `utimensat` held. After the timeout it now opens the file read-only, without that lock; the checksums of the chunks make an eviction meanwhile harmless. Moving all I/O out of the lock was rejected: renames and deletions must stay atomic with the entry's state. The test is `cases/content/frozen_state_disk_blocks_pinned_read.py`.

**Pins.** Four threads served all sources, and a pass waited for all four. Each source volume now has a task that can outlive its pass; a later plan skips a busy source, and is repeated when its task ends. Replacing the queues of running tasks was rejected, because the confirmation of renamed files must stay sequential for each source. Cached files were pinned before any download, which could evict them; that order no longer exists across sources, so they are now exempted from eviction when the plan is made. The test is `BlockedPinSourceTest`.

**The mount.** `open` and `read` now wait on another thread, and reply `EINTR` once their caller has a fatal signal. Replying to every `FUSE_INTERRUPT` was rejected, because handled signals send it too. The test is `cases/content/mount_reader_cannot_be_killed.py`.

# Independent review

A review by a model that wrote none of the code, in two parts: the README and the public interfaces as a new user, then the code against the documentation of what it relies on.
The machine was overloaded, so no timings were taken.

## What was run

- A fresh clone with an empty Maven repository, and the README's two-computer steps as an unprivileged user on loopback, over 10,000 files copied from `/usr/share` plus awkward names.
- The documented commands and endpoints, with clean, irregularly formatted, malformed and oversized input. Names, exit statuses, fields and error codes matched.
- `demo` with its defaults, and with `--households 2 --devices 3 --files 500`. Both completed; after an interrupt the first left no process or file.

## Faults found

Each has a test that failed before its fix, except the last row, which was checked by running the commands.

| Fault | Effect | Fix |
|---|---|---|
| A state transfer failed in the middle of its merge, and reloading the index failed too | The caller retried and kept the half-merged index, which the next commit would publish | The process stops; a restart rebuilds the index |
| `init --home DIR` on a directory of the user's | Overwrote a file named `identity` and moved a directory named `store` | Refused if such a name exists and no earlier attempt left its lock file |
| `volume remove`, then `volume add` of the same files or their parent | Every tag, note and link was gone. The refusal of overlapping volumes leads users to exactly this | Removal deletes the records of annotated files, so the rule for moved files applies |
| A volume whose root is inside a default pattern, such as `~/.config` or `~/Library` | Browser profiles and keychains were indexed and readable by every member | The rest of the pattern is anchored at the root |
| An absolute path or `~/...` in `.hometreeignore` | Matched nothing, silently, so the files were shared | The first is anchored; the second stops the scan with a message |
| `If-Unmodified-Since` was ignored | A client that resumes with it got the tail of a newer version | 412 |
| `volume add` of a directory that cannot be entered | Left a volume behind, and blamed the ignore file | Refused before anything is written |
| `find under:"/a b"` without outer quotes | The shell removes the quotes and the result is empty | A warning shows the quoted form. Guessing was rejected: `'tag:tax invoice'` looks the same |
| `ls -l` of a symbolic link; `~` in `bundle` paths; `tag add /Devices` | Looked like a file; not expanded; an error about ID syntax | Marked; expanded; names the cause |
| The RocksDB library cache ignored `HOME`; a local path given as a tree path | A warning and a slow start for service accounts; an unhelpful remedy | Uses `HOME`; says what a tree path looks like |

For the first fault, refusing writes until the store is readable was considered. It needs a third state in the commit path, for a case in which the store is failing anyway.

## Suspicions that proved wrong

- **Races that the simulator cannot see.** `ThreadedReplicationTest` overlaps commits, readers, `verify`, bundle exports, compaction and late joiners on real threads.
  It passed three runs of 12,000 rounds, and the default run on two cores. With the lock around `verify` removed it fails, so it does produce the overlaps.
- **Readers following links beyond their snapshot.** `LinkArray` publishes with a release fence after the columns are written, and `PackedColumn` never reuses a tail.
- **A bundle export that replaces the checkpoint between a compaction's two steps.** The rebuild then fails its coverage check and is retried; nothing is published.
- **An `OutOfMemoryError` leaving the compactor marked as running.** The server exits on that error.
- **Point-in-time recovery of RocksDB dropping synced writes after a damaged record.** It does, but `RocksLogReader` detects a valid record after an invalid one first.
- **Stale inotify paths.** Writes deep in a directory that was renamed, moved out and back, or renamed while the process was stopped by a signal, all appeared.
- **Tags lost by ignoring a directory and then no longer ignoring it.** The files get new IDs and inherit them.
- **A trust manager that accepts every certificate.** The key is checked against the membership after the handshake, before anything is served.
- **`-name:y` not excluding `y.tmp`.** `name:` matches the whole name.

## Known and left

- A tag added to a file concurrently with the removal of its volume is not inherited. Neither are the tags of directories, or of files with several identical copies.
- An invalid name exits with 1, not 2: the device refuses it, not the argument parser.
- With 500 files the demo's "Photos 2019" is empty.

Three other findings were fixed later: [damage to the last synced record](rocksdb-store.md#damage-to-the-last-synced-record), `ls -lh`, and the exit status of an invalid rule.

## Second review: the changes since `0a26d8e`

Also by a model that wrote none of that code. It read the whole diff, and compared it with the behaviour of RocksDB, `mmap`, inotify and FUSE, mostly from memory of their documentation.
It found no fault in the changes, and one older case of wrong bytes, the first item below.

| Run in a fresh clone, on loopback | Result |
|---|---|
| `demo --devices 3 --files 5000`, and the README's two-computer steps over 4,438 real files | As documented |
| 20,000 files, restarted after SIGTERM, after SIGKILL, with every page file truncated and with `index/` deleted | The same search result each time; the same digest and a clean `verify` after the truncation |
| A refused upload of 50 MB, without a token and as an invalid bundle | The client got the refusal |
| `ReplacedIndexTest`, added for [the index that was never freed](phone-memory.md#the-replaced-index-was-never-freed) | Fails when the pin worker retains its snapshot |

**A second write through a shared memory mapping kept the content version.** A program mapped a file and wrote `BBBB`, then `CCCC`. The API served both under one entity tag, also after the file was closed,
because the second write changed neither the mtime nor the ctime. We first thought that only hashing could cover it. Taking every `IN_CLOSE_WRITE` as a write would correct the version at the close, but would
invalidate the caches of each file that is merely opened for writing, and would not help before the close. The fix is to write the file's dirty pages back when a read opens it: write-back protects them, so the next
write faults and updates the ctime. `sync_file_range` does that without the disk cache flush of `fdatasync`, but does not reach through overlayfs. `MappedWriteTest` fails without it.

Known and left:

- The server discards a refused request's body without a size limit, also for a client without a token. That blocks no thread, but such a client can use the LAN listener's bandwidth for as long as it sends.
- `DiskLayout.findVolumes` repeats the walk of `findVolume` for many rows at once, and `CaptureDates.isMediaName` finds an extension in bytes although `Names.getExtension` does so in a string. Both exist for speed.
- The AOT training, five classes, ships in the product's `cli` package.
- A bundle import returns up to 350 ms after its changes are visible, because it waits for the engine's next announcement.

## Third review: the changes since `9e3c914`

By a model that wrote none of the changes. It read each commit as it arrived, and the code that relies on RocksDB, inotify, FUSE, HTTP ranges, WebDAV and EXIF,
from memory of their documentation and by experiment.

The README's steps worked as written in a fresh clone with an empty Maven repository (first build 51 s, 164 MB of downloads), over 4,438 real files.

| Finding | Found by | Fix |
|---|---|---|
| A store without its `MANIFEST` file refused to start and told the user to free disk space. RocksDB reports that as an I/O error, unlike a missing or truncated table file | Deleting or truncating each kind of file | It counts as damage, and the store is rebuilt |
| A 414 closed the connection without `Connection: close` | [A failure of the suite](test-stability.md#failures) | The header is sent |
| A checkpoint's parallel writer held a whole segment on the heap: 105 MB with large notes, on a phone's 256 MB | Reading | A segment holds at most 2 MB |
| The first trim after a restart came too late | 6,000 [simulator seeds](simulator.md) | It precedes compaction |
| `SyncEngine` read the machine's processor count, so a simulator seed could replay differently elsewhere | Reading | The environment passes it |
| The mount kept an opened version's attributes after the listing had caught up, so a restored older version had the wrong size | Reading | They are dropped |
| A reader that was cut off from all devices could wait twice for a broken transfer, 3.6 s | Reading | The refusal is repeated also after the link has closed |
| `struct stat` was sliced to its size on x86-64, which is larger than on AArch64 | Reading | Each has its size |

It missed that every message walked the queue of waiting batches, which [the fault check](final-check.md) then found.

### Can the tests fail?

[`faults.py`](../experiments/planted-faults/faults.py) now also plants 10 faults in the refusals and 21 in the handling of disks, each against the unit test that
the documentation names for it. Two were missed, and a third had no test to run:

| Planted fault | Why no test caught it | New test |
|---|---|---|
| No check after a chunk is read | The tests changed the file between chunks, which the next chunk's first check finds | `LocalFilesTest` writes between the first check and the read |
| `IN_Q_OVERFLOW` is ignored | `WatcherTest` calls the listener itself | `InotifyWatcherTest` overflows the kernel's queue |
| No warning about a clock that is behind | Only the measured skew was tested | `DeviceStatusTest` |

With those tests all 31 are caught. So are the 18 faults for the simulator and the checker, at `f525b87`.

The directory of 1,000,000 entries has no planted fault. Its test has a timeout of 300 s, which only quadratic work would exceed.

Known and left:

- `Last-Modified` can be later than `Date`, which RFC 9110 forbids. Clamping it would make it differ from the listing's time.
- `If-Modified-Since` is ignored, because a file can be rewritten with the same mtime. The entity tag revalidates.
- A directory that is moved out of a volume keeps its inotify watches until it is deleted or the device restarts. They count against the budget.
- The 403 for a `PROPFIND` of infinite depth is a problem document, without the `propfind-finite-depth` element that RFC 4918 recommends.

## Fourth review: phones, routes, uploads and backups

By a model that wrote none of that code. It listed the promises of the manual, and wrote [`experiments/client-check`](../experiments/client-check/README.md), which records what clients get under faults.
The machine had two to five runnable threads per core throughout, so a missed deadline needed a second look, and no timing is a benchmark.

### Method

Each writer adds numbered tags to one directory, so one listing shows which of everybody's writes are visible. Each version of a file has its own size and bytes, so a read is checked by itself.
Phones are driven through the module that the page's views call, and their claims are read from the page's text.

| Promise | Check |
|---|---|
| P1: a saved edit reaches everybody, and a refused one nobody | `check_survival`, `check_notes` |
| P2: right bytes, no older than listed; a refusal within 3 s; a phone lists offline | `check_content`, `check_deadlines`, `check_availability` |
| P3: a prefix of each writer's edits, also of a phone's through several members; no client goes back | `check_prefixes`, `check_monotonicity` |
| P4: equal trees within 60 s, on a phone after a kill and without a network | `check_convergence`, `check_recoveries` |
| "Up to date" and "Ready for your trip" are true | `check_claims` |
| No read fails while a second relay works | `check_read_failures` |
| An acknowledged upload survives, with its tags and replaced versions; nothing partial or double is listed | `check_uploads`, `check_refusals` |
| Every state for which `backup wait` succeeded is restored exactly; a retired laptop's files open with their notes | `check_backups` |

A stream may wait 4 s for its next bytes, because twelve reads share each uplink. A refusal has 3 s.

### Faults found

| Commit | Fault | Why the existing tests missed it |
|---|---|---|
| `44697ba6` | A member that was restored before it had synced lost a phone's edits, and that phone never synced again | The scenario `PHONES` omits restores |
| `44697ba6` | A phone said "Up to date" while its stored tree was behind | The header described the member |
| `44697ba6` | With full storage, listings lacked the phone's pending edits. A connection that died silently stopped the sync for over 25 s | Each needs two faults |
| `44697ba6` | A read paused for 4.6 to 4.8 s when its relay froze or dropped its streams | |
| `95eeca08` | With full storage, an edit bypassed the outbox and was lost with a restored member | It needs two faults |
| `d8c7d5dc` | A live listing lacked the phone's own edit, if a stored part was damaged, or if storage was full and its member had been restored | Each needs two faults |
| `0e4c89e8` | With full storage, a confirmed edit was lost when the browser was killed, because Chromium writes `localStorage` seconds later. This review had suggested that overflow | The fix for `95eeca08` caused it |

`DamagedIndexIsRepaired` had come to excuse any exception once the index was marked as damaged. It again excuses only `damaged_data`.

### The last runs

| Check | Commit | Run | Result |
|---|---|---|---|
| `away_check.py` | `0c44fed0` | 240 s, seed 6: 9 faults, 1,287 successful reads | No violation |
| `backup_check.py` | `0c44fed0` | 130 s, seed 4: 10 faults, 364 acknowledged uploads, 22 restores | No violation |
| `phone_check.py` | `c5c3149f` | 200 s, seed 4: 53 faults | **Failed**, in two ways |

- A phone with full storage was killed within 4 s of five tags and three notes, and their member was restored before it had synced. They were lost, and later edits showed without them. The manual names this limit; the check does not excuse it.
- **Open:** after a restore of its member, a phone's note stayed as a conflict of that phone's next note, which had replaced it. Nothing was lost. The cause was not traced.

### Planted faults

`plant_faults.py` breaks the product in eight ways, and the expected check found each. Of the older `experiments/planted-faults`, seven were run again, including two that had been retargeted, and each was caught.

### Setting up without a terminal

On `8440e942`, with the files of the Debian package, default options and Chromium, in one network namespace: two computers and a phone were set up in the browser. `july 2016`, `2016-07`, `photos 2016` and `holiday beach` found the right photos,
and so did a month on the offline phone. A document opened on its computer, and as a read-only copy on the other. A program named `.pdf` was refused. `xdg-open` was a mock, and the phone's certificate was installed with `certutil`.
`7/2016` and `Jul. 2016` found nothing.

### Not covered

Limited phones, revocation, upgrades, WebKit, a phone's power loss, and more than 25,000 files on a phone. Packet loss, long round trips, forwarded or mapped ports, and metered links.
Quotas, expiry, scrubbing, backups on travel drives and a reinstalled host. Start at login, the scrubber of months and "Stop sharing".

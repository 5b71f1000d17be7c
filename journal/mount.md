# The mount

**Process.** `mount` is a client of the HTTP API, not a part of `serve`. A fault in libfuse then cannot end the device, the session token keeps listings from
going back across the device's restarts, and there is one read path. The price is a copy: 1 GiB takes 2.8 s through the mount and 1.3 s through `hometree cat`.

**Kernel caches.** The page cache belongs to the inode, so two handles on different content versions would share pages; the mount uses direct I/O.
Attributes must be cached for some time, or `ls -l` makes one lookup per entry despite readdirplus. 0.1 s is enough, because `ls` examines each batch before it reads the next:
100,000 entries take 1.2–1.7 s. The first listing after mounting takes 2.6–4.8 s, which misses the 2 s target. Compiling with C1 only did not change that (2.8–3.0 s against 2.6–3.2 s).
In the slowest run, on a device started seconds before, 347 entries expired before `ls` reached them and their lookups cost 1.1 s; the second listing had 52, costing 0.08 s. A longer timeout is untried. [Later measurements](client-timings.md) found that most of the cost is per new entry.
Even 0.1 s would let `tar` pair an old size with new bytes. `open` therefore compares the version with what the kernel was last told and returns `ESTALE`, on which the kernel looks the file up again and retries.

**Wrong guesses.** jfuse 0.7.3 has no setters for `st_ino`, `st_blocks`, `use_ino` or `direct_io`, so `NativeFields` writes them at fixed offsets; `MountIT` fails if they move.
The `destroy` callback was expected to report `fusermount3 -u`, but libfuse calls it only from `fuse_destroy`, and the process kept running. It now polls the mount table once a second.

## The first listing

**Limit.** `ls -l` itself uses 1.2–1.4 s of CPU on a first listing (the kernel creates 100,000 inodes, and walks the path twice per entry), and 0.93 s on a directory of the local disk.
It alternates with the mount, so their times add. A wall-clock profile of the mount gave 590 ms for filling entries (260 in libfuse), 380 ms for renewing the five ancestors
every 0.1 s through cold code, and 200 ms for the first page. Seconds, on 6 cores of a loaded machine, in four new mounts each, alternating with the old code:

| Step (cumulative) | New | Old |
|---|---|---|
| Pages of 1,000, twenty ahead; reported attributes indexed only on `open` | 2.83–3.36 | 3.04–3.14 |
| Pages parsed as a stream, without a JSON tree | 2.35–2.54 | 2.74–2.91 |
| `getxattr` answers `ENOTSUP` | 1.70–2.01 | 2.16–2.58 |

The last step is the surprise. Without the operation, the kernel answers each ACL query with `ENODATA` by itself, so `ls` asks 100,000 times; after one `ENOTSUP` it stops.
The price is one call into the mount per query for programs that keep asking, such as `tar --acls`.

Later runs of the final code were slower on both sides, so **the 2 s limit is still missed more often than met**:

| Run | First listing, new | Old | Second listing, new | Old |
|---|---|---|---|---|
| Load average 17 | 2.12–2.92 | 2.92–3.30 | 1.16–1.64 | 1.39–1.88 |
| Load average 13 | 1.85–2.58 | 2.71–3.13 | 0.95–1.34 | 1.20–1.78 |
| Load average 6 | 1.96–2.48 | 2.58–3.21 | 1.09–1.36 | 1.48–1.81 |
| `ls -l` inside the directory, so without ancestors | 1.50–2.06 | 2.29–2.62 | | |

Not kept: a pre-touched heap with earlier compilation (2.13–2.60 against 1.96–2.74), C1 only with the client's AOT cache (2.40–2.68 against 2.35–2.54), a small young generation (2.47–3.05), huge pages (2.56–3.06), no escape analysis (2.83–2.95 against 2.83–3.36).
Not tried, because they show an older folder: a longer `entry_timeout`, and answering the ancestors of an open directory from memory.
What is left is the ancestors' lookups (about 0.3 s; one request could renew them all), and libfuse's node table and the wake-ups, which only its low-level API would avoid; jfuse does not bind that.

## A warm-up before mounting

Tried in commit `5d4389a`, and not kept. `MountWarmUp` looks up `/` 500 times and parses 20 synthetic pages, and discards the results, so no cache changes. In one profile each, the ancestors' lookups took 400 ms without the lookups' warm-up (two listings) and 140 ms with it (one listing).

**Method.** An idle virtual machine of 8 cores; one running device with 100,000 empty files, five levels deep; `ls -l PATH` as soon as the mount appears; old and new alternating, a new mount each time. Seconds:

| Series | Old: range, median | New: range, median |
|---|---|---|
| First listing, 16 pairs | 1.74–2.59, 2.06 | 1.70–2.25, 2.05 |
| First listing, 14 more pairs | 1.82–2.31, 2.18 | 1.27–2.13, 1.94 |
| Second listing, 16 pairs | 0.86–1.39, 1.09 | 0.97–1.28, 1.08 |
| First listing from inside the directory, 14 mounts | | 1.27–1.81, 1.58 |
| From the command's start to the mount, 16 pairs | 0.61–0.93 | 1.12–1.66 |

Over the 30 pairs the mean falls from 2.11 to 1.95 s (a difference of 0.16, with a standard error of 0.04; 23 pairs improved), and 18 first listings instead of 8 stay under 2 s.
**The limit is therefore still missed in two mounts of five.** The mount appears 0.55 s later, so the warm-up adds more time before the first listing than it removes from it, and was reverted.

Variants, as the medians of four or five mounts, with a spread of about 0.5 s in each. The first three columns are from 6 cores of another machine:

| Variant | Series 1 | Series 2 | Series 3 | 8 cores |
|---|---|---|---|---|
| No warm-up | 2.12 | 2.09 | | 2.23 |
| 500 lookups alone | 1.81 | 1.92 | | 2.18 |
| 500 lookups and 20 pages | 1.90 | 1.71 | 2.13 | 1.97 |
| 3,000 lookups and 20 pages | 2.24 | | | |
| The same with `-Xmn24m` | | 1.60 | 2.19 | 2.14 |
| With `-Xmn24m` and the serial collector | | 1.68 | | |
| With `System.gc()` first, to shrink the heap | | | 2.05 | |
| With huge pages | | | | 2.12 |

The guess that first touches of a large young generation matter was not confirmed.

**What is left.** `ls` and the kernel use 1.0 s of CPU; filling entries takes 0.47 s (0.2 in libfuse), and the ancestors' lookups 0.14 s.
Fetching the ancestors together could save about 0.1 s, but would give the kernel answers fetched before it asked. The rest of the gain inside the directory is the kernel's shorter path walk.
The fill code can be warmed only through a real mount, and a process that reads its own mount risks a deadlock when it is killed. Neither was tried.

Without the warm-up, at `34aaf09` on the idle 32-core machine with the directory five levels deep, eight new mounts took 1.85–2.51 s (median 2.16) for the first listing and 1.02–1.46 s for the second.

## Counting the requests

**Method.** One device with 3 million files on 6 cores of a shared machine, a directory of 100,000 entries five levels deep, a new mount for each run, variants alternating.
The machine's speed varied by half between series, so each row has its own control. *Wait* is the wall time of `ls` minus its CPU time: the mount's share, and much steadier than the total.

The kernel's `fuse_request_send` and `fuse_request_end` tracepoints gave, for one first listing:

| Request | Count | Time in the mount |
|---|---|---|
| `READDIRPLUS`, 32 KiB or about 195 entries each | 514 | 523 ms: 74 for the first, 171 for the first tenth, about 38 for each later tenth |
| `LOOKUP`, all for the five path components | 70 | 120 ms; 217 ms for 95 on a loaded machine |
| `GETXATTR` | 2 | 1 ms |
| `GETATTR` | 0 | |

So no request is made per entry, and the pages were already ahead of the kernel. The floor is `ls` and the kernel (0.9 s, more than half of it creating inodes and dentries) plus libfuse's node table (0.16 s).

| Step (cumulative) | Runs | Total, seconds | Wait | Control: total, wait |
|---|---|---|---|---|
| One reused native buffer per reply in place of two allocations per entry; `struct stat` written directly; a first page of 200; times parsed without `Instant.parse` | 4 | 1.45 (1.38–1.54) | 0.56 | 1.69, 0.75 (released code) |
| The client's AOT cache, trained on the mount's API calls, in place of the server's | 4 | 1.46 (1.34–1.52) | 0.50 | 1.45, 0.56 |
| C1 only, with thresholds scaled by 0.05 | 4 | 1.35 (1.32–1.61) | 0.45 | 1.46, 0.50 |
| Scaled by 0.01; loaded machine | 8 | 2.05 (1.98–2.22) | 0.81 | 2.18, 0.86; released code 2.57, 1.25 |
| The path's components looked up in parallel; loaded machine | 8 | 1.72 (1.52–2.02) | 0.57 | 1.96, 0.73; released code 2.21, 1.01 |

The four changes of the first row were not measured apart; the profile had given 110 ms to jfuse's allocations and setters, and 48 ms to the first page, 34 of them in `Instant.parse`.
The mount's peak resident size fell from 340 to 200 MB.

**Parallel lookups.** The earlier objection was that the kernel gets an answer fetched before it asked. A prefetched answer is now used once, only for a directory and only within 10 ms of its request,
and the kernel's timeout is 90 ms, so attributes are no older than before.

**Not kept.** On the released code, the serial collector with a 16 MB young generation (wait 0.71 against 0.64), also with the client's cache and C1 only (0.71). On the new code, huge pages (1.03 against 0.86).
C1 only without the scaled thresholds gained nothing (0.53 against 0.50), which is why it had failed before. A binary listing format was not built: pages are parsed on another thread, and the reader waited about 10 ms for them in all.
A long `entry_timeout` with a short `attr_timeout` would remove the lookups altogether, but `chdir` and `opendir` would then succeed on a directory that is gone.

**At `bfc5489`, on a slow machine, the limit is still missed.** Six alternating pairs: 2.25 s (2.08–2.47), wait 0.92, against the release's 2.74 s (2.54–2.87), wait 1.41. `ls` itself used 1.3 s of CPU, and took 1.1 s
on a local directory where it had taken 0.77 s. The client benchmark's five new mounts took 1.77–2.38 s. The final code was not timed while the machine was fast.

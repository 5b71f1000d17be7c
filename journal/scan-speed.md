# Scan speed

**Problem.** The target is 200,000 files/s on 4 cores, or 20 µs of CPU per file. `find` needs 4.3 s for the 1,000,000 files of `ScanBenchmark` on one core,
so system calls alone allow about 900,000 files/s. All runs below shared the machine with other builds (load 15 to 125 on 32 cores); single runs are only indicative.

| Step | First scan, files/s | Rescan, files/s |
|---|---|---|
| `java.nio` with `unix:` attributes, an `lstat` per ancestor and `WatchService` (1 run) | 50,000 | 55,000–59,000 |
| `openat2`, `getdents64`, `statx` and inotify through `java.lang.foreign` (1 run) | 144,000 | 375,000–392,000 |
| Linear probing instead of chaining in the baseline indexes, 4 KiB listing buffer (1 run) | 148,000 | 397,000–421,000 |
| The same with `-Xmn64m`, not adopted (1 run) | 182,000 | 347,000–433,000 |
| A full batch commits while the next one fills, default heap (5 runs) | 170,000–191,000 | 302,000–545,000 |

**Choice.** The system calls, with `java.nio` kept for other systems. They also give what `java.nio` cannot: the kernel refuses links while it resolves a path, opening a FIFO cannot block,
and paths may exceed `PATH_MAX`. Workers only list; one thread per volume decides, which keeps the identity rules free of locks.

**Wrong guess.** The profile put 30% of the serial time in the chained hash indexes, yet replacing them gained no more than the noise. A small young generation gained more,
which suggests that first touches of fresh heap pages are the real cost on this virtual machine.

## In a real process

`bench t9` measured about half of `ScanBenchmark`'s rate. The runs below start `serve` on 4 reserved cores of a busy machine, add a volume and poll `status`. Equal runs differ by up to 25%, so small gains are not established.
"500k" is the volume of `bench t9`, with 295,000 photos; "300k" is that of `harness/peers/compare.py`.

The crawl of 500k took about 14 s of CPU: optimizing compiler 6, listing 3.7 (2.5 in the kernel), apply 2.1, the deciding thread 1.2, first compiler 0.9. The deciding thread, which we had blamed, was never the limit.

| Change, each against the state before it | Volume | Before, s | After, s |
|---|---|---|---|
| Only the first compiler; not adopted | 500k crawl | 4.77, 4.46 | 4.36, 4.16, but twice the user time for dates |
| Transparent huge pages; not adopted | 500k crawl | 4.77, 4.46 | 4.13, 4.74 |
| Two compiler threads; not adopted | 500k crawl | 4.77, 4.46 | 4.41, 3.81 |
| **`FreqInlineSize=100`, `InlineSmallCode=1000`** | 500k crawl | 4.77, 4.46 | 3.32, 3.34 |
| **The date pass: 4 system calls a file in place of 10, no regular expression, own IFD walk, all cores** | 500k dates | 3.58, 3.63 | 1.94, 1.74 |
| **One `openat2` for a path, and no folding of most names for the ignore rules** | 300k crawl | 2.22, 2.18 | 2.15, 1.97 |
| **A scan in the AOT training** | 300k crawl | 2.14, 2.17, 2.55 | 2.16, 1.47, 1.63 |
| **Baselines of new records indexed by the deciding thread** | 300k crawl | 1.89, 1.44 | 1.67, 1.85: no gain shown |
| Workers at nice 10; not adopted | 300k crawl | 1.67, 1.85 | 1.57, 1.80 |

The inlining limits apply to the whole server. With 2 devices and 600,000 files, `t2` took 0.16–0.24 s with them and 0.17–0.30 s without (6 rounds each), and `t6` had a median of 1.2–2.2 ms against 1.4–2.1 ms.

The EXIF library parsed every directory and maker note of a block of up to 256 KiB. `ExifDates` reads the two directories that hold dates, usually from the first KiB. It no longer finds a date that is only in a sub-image's directory.
The pass checks a file's status only after the read: a match with the baseline proves that it was unchanged throughout.

| Three alternating runs, with the other changes of the same period | Before | After |
|---|---|---|
| 500k crawl, s | 4.27, 3.47, 4.44 | 2.92, 2.71, 2.75 |
| 500k with dates, s | 8.79, 7.48, 8.64 | 5.78, 4.33, 4.58 |
| 500k rescan, s | 1.75, 1.72, 1.59 | 1.22, 1.11, 1.28 |
| 300k with dates, s | 5.26, 4.55, 4.91 | 4.00, 2.74, 2.38 |

`bench t9` gave 206,000, 182,000 and 180,000 files/s, against 86,000, 75,000 and 94,000 an hour earlier under more load.

**Still open.** The first scan misses 200,000 files/s by about 10%, and 300k with dates misses 1.5 s. Both are bound by CPU now. Of about 9 s for 300k with dates, the compilers take 3.5 and the kernel 2.5;
1.5 s on 4 cores allows 6 in all. Reading dates during the crawl would save a path lookup and a revision for each photo, but on a cold disk the tree would wait for every photo to be opened.

## A start with 300,000 changes

On a million files it takes 7.35, 7.41 and 9.73 s, of which 2.4 s is the plain rescan. The deciding thread spends 3.5 s in status reads: looking up an absent name costs 10–20 µs, since it misses the kernel's cache.
Commit `b831622` made those reads on the workers and took 8.53, 6.55 and 9.15 s; with the baselines' lock taken once for each chunk, 8.30 and 6.71 s. The workers waited for that lock and for each other
about as long as they saved, so it was reverted. Baselines that can be read without a lock would be the next step.

With 120,000 changes among 300,000 files, a real process on 4 cores shows everything 2.1 s after its start. Half of the deciding thread's 1.2 s is status reads: 37% of them for deletions, 37% for the old names of
moves, and most of the rest for their new names. Only the first kind can run in parallel without a lock, for about a tenth of the time, so we left it.

## Waiting, not only computing

A wall-clock profile showed the listing threads blocked on the watcher's monitor for 426 samples, against 752 in which they ran: its holder was in a system call, or preempted. Watches are now added under a shared lock,
and the count is 4. The waiting moved to the apply thread, which has one commit in flight. A 500k crawl took 2.21 and 2.17 s afterwards and 2.25 and 2.13 s before, so no gain is shown.

| Tried on 500k; not adopted | Before, s | After, s |
|---|---|---|
| A full batch grows up to four times while the previous one commits, first series | 1.90, 1.84, 1.95 | 1.65, 1.53, 1.68 |
| The same, second series | 1.88, 2.02, 1.79, 2.03, 2.12 | 2.08, 2.09, 1.81, 2.20, 2.01 |
| Twice the batch and four times the queued listings | 1.90, 1.84, 1.95 | 1.90, 1.89, 2.07 |
| Three workers | 1.90, 1.84, 1.95 | 1.63, 1.88, 1.85 |
| A young generation of 100 MB | 2.21, 2.17 | 2.31, 2.21 |

Larger batches would also outrun `WritePacer`. Of about 7 s of CPU time, the kernel takes 2.3, the compilers 2.2, the apply thread 0.9 and the deciding thread 0.7. The first 0.55 s record 32,000 files, and the
rate is 400,000 files/s after that. The date pass is 70% system calls.

The result of all this is not established. Alternating with the release, on a machine that was by then two to three times slower than at its best:

| Crawl, s | Release | Now |
|---|---|---|
| 300k, two series | 2.34, 2.43, 2.99; 2.26, 2.10, 2.83 | 2.01, 2.32, 3.10; 1.86, 1.95, 2.35 |
| 500k | 2.78, 3.35, 2.85, 3.25 | 3.21, 4.37, 3.09, 4.32 |

Without thread priorities, the 300k crawls took 2.16, 1.86, 2.25 and 2.18, 2.92, 2.03 s. In the machine's best period the release took 0.78–1.01 s for them, and 1.14–1.43 s with dates.

## After ignore classes, segments and smaller heaps

`bench t9` on a quiet machine, three alternating runs of two rounds; median and range:

| | First scan, s | With capture dates, s | Rescan, s |
|---|---|---|---|
| `3b34ae3` | 2.00 (1.70–2.83) | 3.32 (2.86–4.23) | 0.93 (0.85–0.97) |
| `b8a06c2` | 3.11 (2.78–3.25) | 5.69 (5.22–5.92) | 1.05 (0.94–1.10) |

The target is 2.5 s and 1.0 s, so both are missed. One profile of each on a busy machine, from the start of the process, shows no single cause. In samples of 2 ms:

| | Listing | JIT compilers | Apply | Deciding | Collector | Other, mostly start-up and the tree |
|---|---|---|---|---|---|---|
| `3b34ae3` | 1,869 | 1,472 | 696 | 664 | 84 | 1,215 |
| `39b229e` | 2,805 | 2,332 | 1,085 | 688 | 375 | 1,907 |

The filter of ignore patterns now tests a name's first two characters, since `id_rsa*` had let every `IMG_` through. Its gain was within the noise.

## After the checks for changed disks

A crawl of 500,000 files took 15.7 CPU-seconds against 10.7 on `54846531`, and a rescan 8.0 against 3.5, in single runs on 4 cores of a busy machine.

| Attempt, built together | Samples before |
|---|---|
| Ignore patterns are selected by a name's last character and by a literal that they require. Those of exported passwords had sent every `.txt`, `.pdf` and directory through 150 globs | 7 to 10% |
| The index remembers that a field is absent, instead of searching its dictionary for each file | |

The crawl then took 12.9 to 14.0 CPU-seconds and the rescan 5.3 to 5.6, in three runs; `54846531` took 10.9 and 14.7, and 3.6 and 3.9. **The rescan is still 40% dearer.** Its profile:

| Part | Share |
|---|---|
| System calls, the roofline: 1.4 s, or 1.4 million files/s on 4 cores | 26% |
| Jobs that the crawl had left: copies, sealing and clutter | 14% |
| Compilers | 13% |
| Comparing entries, on the one deciding thread | 11% |
| Checking before and after each listing that the directory is the same one, letter case included | 8% |
| The collector | 8% |
| Comparing the inode log with the baselines, before the pass and on the deciding thread | 4% |

The two checks each fix a wrong answer, so they stay.

A crawl is bound by the apply thread, for which the deciding thread waits 58% of the time. A quarter of that thread's time is encoding and a quarter the store's two syncs. Since `54846531` it also looks for hard links, which took 17% with its waits for the baselines' lock.
A new file no longer looks up a former baseline, which was a third of that. Holding the lock for a whole batch was rejected, because the search also locks other volumes' baselines.

**Deletions.** Telling an exclusion from a deletion loaded the ignore rules of every ancestor for each missing file. A start after 150,000 deletions took 24 CPU-seconds, and three quarters of the deciding thread's time went to those rules.
They are now loaded once for a directory's batch. `LargeDirectoryTest` counted 1.85 million status reads before, and allows 300,000.

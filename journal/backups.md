# Backups

**Problem.** A laptop's files were refused while it was away, and gone if it was stolen. A pin on the NAS counted as no copy, followed an overwrite within seconds, and holds each file on the heap.

## Where the versions are recorded

| Option | Verdict |
|---|---|
| Replicated records for every version | Not built. Each device would hold a path and a digest for each version of a million files, and any member could rewrite what protects a backup from that member |
| The host's store alone | Not built. A travel drive changes hosts, and a reinstalled NAS would find plain files without their times |
| An embedded database on the volume | Not built. It keeps the drive busy, and writes outside the volume's one write path |
| **Immutable segments on the volume, indexed in the host's store** | A segment is an ordinary atomic write, so no tail can be torn. Each of the two rebuilds the other |

One property for each file replicates, with only its content version. From it every device derives availability, `copies:`, `backup list` and `backup lost`, also offline.
The host records the digest too. Without one, an owner gives a renamed file a new content version at its first read, and the file is copied again.

## Moving files without a journal

`current/` must look like the source, so copies move. A list of intended renames in the catalog was the first plan. On a full disk such a list cannot be completed, and would block the expiry that frees space.
Instead each copy has a unique path below `versions/`, which a read tries first. A file leaves `current/` before the catalog says so, and enters it after. No step needs to be redone.

## Verifying a read

A SHA-256 verifies only a whole file, and a holder must deliver within 1.8 s. The catalog therefore has a CRC-32C for each MiB. A restore still checks the SHA-256.

## Clocks

| Option | Verdict |
|---|---|
| The host's wall clock | One wrong date deletes every version |
| Running time alone | A drive that is plugged in for an hour a month never expires anything |
| **Running time, or the host's clock and the household's reference date** | That date is the second-latest of all devices, so it counts only with two of them |

A restore compares times with the owner's revisions, not with the time of the copy: a laptop that returns after a week made its changes earlier. An mtime is not used, because ransomware keeps it.
The catalog records a change before its bytes arrive, so that a restore can name what it lacks.

## Speed

`experiments/backup-speed/compare_rsync.py --files 20000`, three runs on a virtual machine with 32 cores, on loopback, with log-normal sizes around 4 KB. Every result equalled its source.

| Seconds | Backup | `rsync -a --fsync` |
|---|---|---|
| First | 6.9; 6.6; 10.2 | 10.2; 33.1; 27.2 |
| A change of 1%, three times in each run | 0.42 to 0.55; 1.44 to 1.66; 0.47 to 0.50 | 0.25 to 0.26; 0.61 to 0.95; 0.27 to 0.34 |
| Restore | 10.5; 29.0; 13.5 | |

The second run waited 149 CPU-seconds for its host. The first backup wins because hundreds of files share a commit of the file system's journal. The change loses: its time includes reconnecting,
a rescan of the source and about 0.25 s for starting `backup wait`, and each replaced file is kept as a version. A restore syncs each file on one of eight threads.

With `--files 1000000 --median-bytes 100 --heap 256m`, once, in a memory file system on a machine at a load average near 100, the first backup took 750 s and two changes of 1% took 10.9 and 9.2 s.
Each result equalled its source. A restore of that size was not run.

### Why a 1% change is not ten times faster than rsync

On an idle machine with 32 cores, 100,000 files took 29 s for the first backup and 55 s for rsync, in one run. Each row below has three runs of five changes, from `sync resume` until the API reports no missing copy.
Every run starts both processes, so its first change is cold. rsync took 1.04 to 1.34 s.

| | Cold, s | Warm, s | The host's CPU-seconds, warm |
|---|---|---|---|
| `55c1859c` | 1.52, 2.63, 2.49 | 0.88 to 1.17 | 2.6 to 3.6 |
| No new plan after the backup's own commits | 2.46, 1.85, 2.57 | 0.94 to 1.06 | 2.4 to 4.0 |
| Also 32 downloads at once instead of 8 | 2.44, 1.87, 3.05 | 0.85 to 1.06 | 2.4 to 3.8 |

Neither gained anything measurable. The first stays, because a plan walks the whole source, and so grows with it. The second was dropped.

**Profile** (JFR on the host, on a busy machine). Of 534 Java samples, downloads had 45%, plans 27% and commits 25%. Of 420 samples in native calls, fsyncs of directories had 32%, fsyncs of files 21%, and waiting for the owner 24%.
The 1,000 files lie in 1,000 directories, and each takes a new file, two renames and three fsyncs. They arrive in about six groups, and a group waits for the journal several times in series:
the old copies, the new files, their names, the catalog and the replicated record.

**Roofline.** A tenth of rsync's time is 0.12 s. Starting a command takes longer than that, and rsync's own 1,000 creations and fsyncs, which keep no version, take most of its 1.2 s.
The factor of ten needs either a slow walk on rsync's side, as on a cold disk, which was not measured, or one packed file for each group. That would end the rule that a backup consists of plain files.

## A restore that may be incomplete

An independent check restored a time whose versions had expired, and got 58 of 150 files with exit status 0: an expired span leaves no trace. A time before the backup's beginning had the same effect.
Keeping a span without its copy would name each file, but the catalog would grow for ever. Refusing would withhold the files that remain. The catalog now stores one instant, since which it is complete, and an earlier restore says so and exits with status 3.

## Wrong guesses

- A folder of `copies:1` looked like the natural source. Each file leaves it once it is backed up, so such a rule is refused.
- Deleting the new files after a failed write of the catalog looked tidy. The segment can be there nevertheless, so the next attempt adopts them instead.
- A worker was expected to notice that its drive had left. A drive can visit another host and return between two of its runs, so each revision of the volume now opens the catalog again.
- Counting only files copied before the day's first loss would have missed an overwrite of files that were backed up on that day.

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
a rescan of the source and about 0.25 s for starting `backup wait`, and each replaced file is kept as a version. It was not profiled, and nothing has been tried. A restore syncs each file on one of eight threads.

With `--files 1000000 --median-bytes 100 --heap 256m`, once, in a memory file system on a machine at a load average near 100, the first backup took 750 s and two changes of 1% took 10.9 and 9.2 s.
Each result equalled its source. A restore of that size was not run.

## Wrong guesses

- A folder of `copies:1` looked like the natural source. Each file leaves it once it is backed up, so such a rule is refused.
- Deleting the new files after a failed write of the catalog looked tidy. The segment can be there nevertheless, so the next attempt adopts them instead.
- A worker was expected to notice that its drive had left. A drive can visit another host and return between two of its runs, so each revision of the volume now opens the catalog again.
- Counting only files copied before the day's first loss would have missed an overwrite of files that were backed up on that day.

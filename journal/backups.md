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

## Wrong guesses

- A folder of `copies:1` looked like the natural source. Each file leaves it once it is backed up, so such a rule is refused.
- Deleting the new files after a failed write of the catalog looked tidy. The segment can be there nevertheless, so the next attempt adopts them instead.
- Counting only files copied before the day's first loss would have missed an overwrite of files that were backed up on that day.

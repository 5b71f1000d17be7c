# What a restore can prove

**Problem.** The catalog compared the present tree with its last plan, and dated each difference by one revision. An independent test showed eight ways in which a restore then omitted a file or wrote an older one, with exit status 0.
A laptop's trip was enough. People delete originals on that status, so it needs a proof that no change was missed, and an ordinary restore must still get it.

## Where the past comes from

| Option | Verdict |
|---|---|
| Warn about every time in which the owner was away | Not built. Most trips change nothing that a restore needs, and the host does not know when a device was away |
| Each record's history | Not enough. It has 4 revisions, and a tombstone has none, so every deletion would make the time before it uncertain |
| The change log | Not built. It has everything, but not by record, and it is trimmed, so it needs a fallback and a map on the heap |
| Deleted files keep their names and history | Not built. A tombstone takes about 12 bytes on every device for ever |
| **The index's rows of replaced revisions, and a count of the missing ones** | Each applied change has a row, linked to its record, until a compaction. Changes are numbered, so the planner knows whether it has seen all of a device's |

The catalog stores the version vector of its last plan, and the time of each device's last change in it. If no change of a device is missing, the revisions of a file, its directories and its links give exact spans.
Otherwise the files whose histories have a hole are uncertain from that time on. A file that came and went in the hole has no name, so it becomes a warning for that interval, stored as a history that expires like any other.

A derived history must begin at the catalog's placement and end at the listed one. If it does not, as in a rule folder, the file is uncertain between the first and the last change that can have caused the difference. One such change gives an exact time.

A catalog of format 1 has no vector, and can prove the absence of no file. Every time before its first new plan has a warning.

## A backup that cannot plan

| Option | Verdict |
|---|---|
| A warning for every later time | Names no file, and fails a restore from a stopped backup whose source has not changed |
| Keep planning while stopped | Moves copies out of `current/`, and does not help a full disk |
| **Derive the plan when it is read** | The comparison writes nothing, so a restore runs it and keeps one bit for each changed file. It costs a first plan for each restore |

## Clocks

Limiting each timestamp to the host's clock was the first plan. A host that is 40 days behind would then date every change too early, and restore later content. Spans therefore keep the owner's times, and a query marks a file as uncertain while one of its changes is dated in the future.

## Wrong guesses

`RestoreHistoryTest` found the first two.

- A rename was expected to keep the content version. Without a digest the owner replaces it at the next read, so a file that was created and renamed on a trip had no copy under its first name. A later version with the same size and mtime is now written, as uncertain.
- Saving the vector only with a changed history looked free. After a restart of the host, times at which the laptop had been connected became uncertain. The catalog's index now has every position, and the disk still sleeps.
- A fast deletion of the source restored all files with exit status 0, which looked worth keeping. Nothing but a threshold tells it from a slow one, so both now exit with 3.

## Cost

`experiments/backup-speed/compare_rsync.py --files 10000 --skip-rsync`, twice each and in turn, on 32 cores at a load average near 40. The differences are within the noise. Larger sources, and a restore from a stopped backup, were not measured.

| Seconds | `36c0bc8c` | With the replay |
|---|---|---|
| First backup | 7.9; 6.0 | 6.9; 5.6 |
| A change of 1%, three times in each run | 0.33 to 0.46 | 0.34 to 0.57 |
| Restore | 8.0; 10.7 | 6.7; 8.5 |

A restore waits up to 10 s for a host that lacks changes of the requesting device, and then warns.

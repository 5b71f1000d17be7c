# The identity and lifetime of an exclusion

## Problem

Six scripts showed an exclusion that followed the wrong directory, or none. Its test had two answers, so weak evidence counted either as proof or not at all. A seventh showed that a rule ends while `rm -r` is still at work.

## Identity

`DirectoryFingerprint` now has three answers.

| Answer | Evidence | The directory is |
|---|---|---|
| Same | A unique inode; an inode number with its generation; without birth times, most sampled files, or a stable number and one file | Excluded |
| Possible | With birth times, most sampled files with their mtimes; a number of a FAT mount that few or no files confirm | Excluded, unless the tree lists it with its files, or lists a sampled file's inode |
| Different | Anything else | Shared |

| Rejected | Why |
|---|---|
| Ignore the inode numbers of FAT | A directory that was empty when sampled, then filled and renamed in one mount, would be shared |
| Take a sample for proof everywhere | Renaming the original would exclude a backup of it that was shared on purpose |
| Compare only sizes where there are birth times | After the deletion of a directory whose sample is one `.DS_Store`, every new directory with one would match |
| Write every sample to `.hometree/excluded` | Other users can read that file. With birth times the sample stays in the device's store |

## Lifetime

Ignored directories have no watches, so no notification shows that a deletion is still running. `PendingRelaxations` counts the subtree twice, 2 s apart, in steps on the scanner's thread.

| Rejected | Why |
|---|---|
| A fixed delay | `rm -r` of a large directory outlasts any |
| Wait until nothing changes | A home directory never gets there. Only shrinking counts |
| Hold back every new entry, and keep no old rule | It delays ordinary files, and depends on a notification that a running listing can overtake |

The old rules take at most 4 MB for each volume. Beyond that, and across a restart, they end without a delay.

## Cost

A rescan of 20,000 directories with 60,000 files, as the median of seven, in three alternating runs at a load of about 100 on 32 cores:

| | 0.4.0 | Now |
|---|---|---|
| The excluded directory is in place | 1.03, 0.77, 0.86 s | 0.88, 0.85, 0.89 s |
| It was deleted, so each directory is compared with its sample | 1.05, 0.79, 0.79 s | 1.04, 1.09, 1.03 s |
| From the deletion of an ignore file until its files are listed | 0.08 to 0.11 s | 2.1 s |

## What remains

- A running device shares the target of a move to another file system after [some stalls](bugs/stalled-move-shares-excluded-directory.md), or if the target is a Btrfs subvolume without its own mount. It cannot be told from a copy.
- A directory that is copied into a volume shows [the files that arrive before its ignore file](bugs/files-are-listed-without-their-ignore-file.md).

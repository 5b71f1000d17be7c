# Matches that stay wrong

Each has a test in `IdentityLimitsTest` that is expected to fail.

## A rotation shares annotations with the new file

**Found by** the simulator: `FILES` seeds 1078933 on `298e23a` and 1205461 on `b21fe93`.

**Cause.** `mv f f.1; write f` is a rotation, and also a save that keeps the original. The test runs the same commands for both, so no fix exists.

| `KeptOriginalMatcher` | Failing seeds of 2,500 from 53,000,000 | Failing cases of `KeptOriginalTest` |
|---|---|---|
| Connects both files | 0 | 0 |
| Connects none | 0 | 12 |

It stays: without it, such a save leaves the annotations and album links on the old version only, and nothing lists them as missing.

## A move and a new file share annotations

**Found by** the simulator; see [the design](saves-or-moves.md).

**Cause.** `cp f g` and a save of `f` leave the same disk as `mv f g` to another volume and a new `f`. `moveAndNewFileAreToldFromACopyAndASave` runs both between two scans, so no fix exists.

## A new hard link takes the annotations

**Found by** the simulator.

**Cause.** `ln f g` and a save of `f` leave the same disk as `mv f g` and a new `f`: `newHardLinkIsToldFromARename`. Sharing would tag the next `scan.pdf` whenever one is filed under another name.

## A renamed move from a device whose clock is ahead

**Found by** the simulator.

**Cause.** A file under another name matches only if it appeared within 10 minutes before the deletion. If the target's device learns of the deletion later than that, and has not [measured the skew](bug-clock-skew-hides-renamed-move.md), an hour of skew gives the same
records as a copy that is an hour old: `renamedMoveFromADeviceWhoseClockIsAheadIsToldFromAnOldCopy`. The annotations are listed as missing.

`FILES` seed 70045558 on `c69a42cf` fails on this. The target kept its name, but passed for a two-hour-old duplicate, and had a note that the source's removal would have overridden.

In a variant, the target's host, whose clock is behind, passes the drive on before the deletion arrives.
A next host that was never connected to it has the records of an old copy: `renamedMoveToADriveIsFollowedByItsNextHostDespiteClockSkew`. The former host could publish when the deletion arrived, which takes a new record. That was not tried.

## A new directory with the name of one without files

**Found by** the simulator.

**Cause.** A move to another volume is a `mkdir` and an `rmdir`: `newDirectoryIsToldFromAMovedOneWithoutFiles`.

## An edit and a move to another volume

**Found by** the simulator.

**Cause.** If no scan runs between the two, the old inode is gone, and the new size, mtime and digest were never seen. Copying an unrelated file of that name from outside the volumes,
and deleting the annotated one, leaves the same disks. `editFollowedByAMoveIsToldFromADeletionAndANamesake` runs both, so no rule on what a scan sees can serve both.

A watched volume is also notified of the write, but not of what was written. A match by that and the name was not built.

## Other histories that leave the same records

The seeds are those of `5ebc067d`.

| History | Looks like | Result | Test |
|---|---|---|---|
| An edit, and at once a move to another volume | A deletion, and an unrelated file of that name | Missing | `editFollowedByAMoveIsToldFromADeletionAndANamesake` |
| `rsync --backup-dir` replaces a file at the top of its destination | A move, and at once a new file | On the backup only | `backupInAnotherDirectoryIsToldFromAMoveAndANewFile` |
| `rsync --backup-dir` on FAT, which has no ctimes | A move to an archive, and a later import | On the backup only | `backupByRsyncIsToldFromAMoveAndAnImportWithoutCtimes` |
| `inbox/f` moves to `archive/inbox/f`, and a newer `inbox/f` follows within 10 ms | `rsync --backup-dir` | Shared | `importInTheClockTickOfAMoveIsToldFromABackupByRsync` |
| `f` is swapped with a `d/f` that is under 10 s old and unscanned (`FILES` 90031111) | A save that keeps the original | Shared | `rotationIsToldFromASaveThatKeepsTheOriginal` |
| An unscanned swap, a branch switch, and the switch back over 10 s later (`FILES` 90033588) | Two saves, and a new copy of a template | On the other file | `tagFollowsASwappedFileWhoseContentReturnsLater` |
| An unrelated file takes a path within 10 minutes, without notifications (`DISKS` 90006466) | A save whose first version was missed | Shared | `pathThatIsFilledAfterAMinuteIsToldFromASaveOnAnUnwatchedVolume` |
| A directory is deleted whose files were copied from one that is under 10 minutes old (`DISKS` 90032576) | A move to that one, from a volume that was scanned late | Shared | `directoryIsToldFromTheNewOneFromWhichItsFilesWereCopied` |

## A directory that returns to its inode number

**Found by** the simulator: `FILES` seed 110029511 on `299f956d`.

**Cause.** While its device was stopped, a directory moved to another device, got a note there, and moved back under a new name. It reused its inode number on a disk without birth times, and so kept its ID.
A rename of the original and the deletion of an annotated copy leave the same records of both directories, and there the note must not pass to the original.
The note is listed as missing: `AmbiguousIdentityTest.directoryThatReturnsUnseenToItsInodeNumberKeepsATagFromMeanwhile`. No fix was built.

## Not connecting them

Each match was switched off on a build shortly before `36c09d4f`, for 2,000 `FILES` seeds from 70,020,000. Each failure is an annotation that does not follow.

| Switched off | Failing seeds |
|---|---|
| None | 0 |
| A file that has a saved file's previous content (`ReplacedContentMatcher`) | 1 |
| Copies and hard links that existed beside the deleted entry | 3 |
| A directory by its name, and a file by its size and mtime on another volume | 0 |

The matches stay. The last two [were built for](saves-or-moves.md#other-causes) four seeds of longer runs, and 5 unit tests fail without them.

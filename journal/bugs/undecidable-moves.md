# Histories that leave the same observations

A scanner sees names, inodes, sizes, times and bytes, at the moments at which it scans. If two histories give it the same, and a person wants different results of them, no rule serves both.
[The manual](../../docs/matching.md#when-the-disk-does-not-tell) states the outcome of each pair. Tests without a class are in `IdentityLimitsTest`. The notes below the table, and their test names, are from when these were open.

"Same calls" means that both make the same system calls, and only the intent differs. "Same disks" means that the calls differ between two scans. A notification reports a name, but not the inode or bytes that it had, and a stopped device gets none.

| History | Its twin | Why they are equal | Test |
|---|---|---|---|
| `mv f f.1; write f`, a rotation | A save that keeps the original | Same calls | `rotationAndSaveThatKeepsTheOriginalTagBothFiles` |
| `cp f b; rm f; write f` | `cp f b`, and a save by rename | Same disks: a copy, and a new inode at `f` | `moveWithANewFileAndCopyWithASaveTagBothFiles` |
| `inbox/f` is archived and replaced within 10 ms | `rsync --backup-dir` | Same calls | `importInTheClockTickOfAMoveTagsBothFiles` |
| `ln f g`, and a save of `f`, before a scan has seen both names | `f` is archived as `g` and replaced without a vacancy: `ln f g; mv new f` | Same calls. Without notifications, `mv f g; write f` leaves the same disks too. That holds for `g` in another volume too | `renameAndUnscannedLinkWithASaveFollowTheInode` |
| `f` has the scanned hard link `l`. `mv f r; write f`, and `r` is replaced by a copy before a scan | A save of `f` by rename, and `cp -p l r` | Same disks: `l` has the old inode, `r` a copy, `f` a new inode. On a watched volume the twin saves by keeping the original, which makes the same calls | `movedRotationAndSaveWithACopyOfAScannedLinkStayAtTheName` |
| `rsync --backup-dir` of a top-level file | `mv f other; write f` | Same calls | `backupAndMoveToAnotherDirectoryFollowTheInode` |
| `rsync --backup-dir` on FAT | A move, and a later import | Same disks: nothing dates either step | `backupByRsyncAndMoveWithoutCtimesFollowTheInode` |
| `rmdir a/d; mkdir b/d`, perhaps with new files | A move of the empty `d`, and new files | Same calls, in either order within one scan | `movedAndNewDirectoryWithoutFilesMatchByName`, `PinnedDirectoryTest.pinOfAnEmptyDirectoryPassesToANewNamesake` |
| `cp -a d backup/d/x; rm -r d`, a move | `cp -a backup/d/* backup/d/x`, and `d` is deleted | The copies have equal names, mtimes and bytes, whichever was read. If the backup lacks files, the twin moves them from `d` | `ArrivalEvidenceTest.directoryThatMovesIntoIts*`, `DirectoryEvidenceTest.directoryThatMovesIntoACopyWithItsTagCountsAsItsSubdirectory`. The twins: `SubdirectoryCopiesTest.subdirectoryGetsNoTagWhenABackupIsDeleted`, `ArrivalEvidenceTest.subdirectoryIntoWhichABackupsFilesWereSortedGetsNoTag` |
| Files are copied from a new `all` into `d`, which is then first annotated, and deleted | `d` is annotated, copied to `all`, and deleted | Same records: the files of `d` leave bare tombstones, so nothing orders them. If an anchor or a sample shows that `d` lacked them while `all` had them, there is no match | `directoryThatIsFirstTaggedWithCopiedFilesMatchesANewOneWithThem`, `deletedDirectoryDoesNotMatchOneThatHadItsFilesFirst` |
| Without birth times, `cp -a d t`, a scan, and unscanned `rm -r d; mv t d; mv d/f d/r; write d/f` | A save of `d/f` by rename, `mv t/f d/r; rmdir t`, and the driver renumbers `d` | Same disks | `rotationInAScannedCopyThatReplacedItsDirectoryStaysAtTheName` |
| Without birth times, `d` moves away, and its copy gets its inode number | `d` is backed up and renamed, and its files are rewritten by rename or get new numbers from the driver | Same disks | `AmbiguousIdentityTest.completeCopyWithAReusedInodeCountsAsARename`. The twin: `renamedDirectoryWhoseFilesGotNewInodesKeepsItsId` |
| Without birth times, `d` moves away, is annotated there, and returns to its inode number | `d` is copied, the copy is annotated and deleted, and `d` is renamed | Same disks at both scans of `d`'s volume | `AmbiguousIdentityTest.directoryThatReturnsUnseenToItsInodeNumberIsSuggestedForATagFromMeanwhile` |
| Without birth times, a copy takes the name of the deleted `d`, and is emptied | The copy is emptied and deleted, and a new `d` reuses its inode number | Same disks | `AmbiguousIdentityTest.copyThatReplacesADirectoryLateAndIsEmptiedUnseenIsMissing`. The twin: `newDirectoryAtTheFormerPathOfADeletedCopyGetsNoTag` |
| A copy of `d` loses its sampled file unscanned, and takes the name a minute after the deletion | One file of two is copied out of `d`, the other into a new directory, which later takes the name | Same disks | `DirectoryEvidenceTest.copyThatReplacesADirectoryLateAndLosesItsSampledFileUnseenIsSuggested` |
| Of two detached copies, one moves to another volume and one is deleted | The reverse | Same disks: the target's name, mtime and bytes fit both | `ContraryEvidenceTest.detachedCopiesOfWhichEitherMayHaveMovedAreBothMissing` |
| The detached A is copied, and deleted after a scan | Its live duplicate C is copied, and A is deleted | Same disks at every step | `ContraryEvidenceTest.slowMoveOfADetachedFileCountsAsACopyOfTheOther`. The twin: `copiesOfAMovedFileKeepItsTagWhenADetachedBackupIsDeleted` |
| An edit, and a move to another volume | A deletion, and a namesake | Same disks: the old inode is gone, and the new bytes were never read | `editWithAMoveAndDeletionWithANamesakeAreSuggested` |
| A renaming move from a device whose clock is an hour ahead | The deletion of a file whose copy is an hour old | Same records, if they travel only by drive | `renamedMoveUnderUnmeasuredSkewAndOldCopyAreSuggested`, `renamedMoveToADriveUnderUnmeasuredSkewIsSuggested` |
| A swap, both files are replaced or deleted, and the old bytes return later under the other name | A save, a deletion, and a new copy of a template | Same disks | `unscannedSwapWithASaveLeavesTheTagAtTheName` |
| A swap with a new file, and the annotated inode is trashed | A save through that file | Same disks, until the inode returns | `swapWithANewFileIsASaveUntilTheInodeReturnsFromTheTrash` |
| Without notifications, an unrelated file takes a path after a minute | A save that deletes first, and a second save after a minute | Same disks: the first version lived between two scans | `pathThatIsFilledAfterAMinuteOnAnUnwatchedVolumeIsSuggested`, `laterFileAtThePathOfOneThatMovedAndWasSavedUnscannedGetsNoTag` |

The review narrowed two proofs. The three rows without birth times hold only where there is no [generation](reused-directory-inode-takes-id.md#generations) either, as on FAT and FUSE.
The row on clock skew holds only if no chain of connections [passes the skew on](clock-skew-hides-renamed-move.md#through-a-third-device).

A second review asked of each pair whether the outcome must be a match, since a missing annotation with a suggestion is the safer error.

| Pair | Verdict |
|---|---|
| A file that takes an unwatched path after a minute | Now missing. The twin needs a scan inside a save's vacancy and then a second save; a scanner that reuses a name is likelier. A directory keeps the 10 minutes, because its copy is filled before it takes the name |
| An empty directory and a new namesake | Stays. Matching by the mtime alone failed 5 tests of real moves by `cp -r`, among them that of a pinned directory whose files were never sampled |
| A move and an import in one clock tick | Stays: `rsync --backup-dir` is the likelier history |
| The two rows on unmeasured skew | Their outcome is the safe one. The row with a drive has no twin of its own; a record of when the deletion arrived could decide it, and was not built |

## A rotation shares annotations with the new file

**Found by** the simulator: `FILES` seeds 1078933 on `298e23a` and 1205461 on `b21fe93`.

**Cause.** `mv f f.1; write f` is a rotation, and also a save that keeps the original. The test runs the same commands for both, so no fix exists.

| `KeptOriginalMatcher` | Failing seeds of 2,500 from 53,000,000 | Failing cases of `KeptOriginalTest` |
|---|---|---|
| Connects both files | 0 | 0 |
| Connects none | 0 | 12 |

It stays: without it, such a save leaves the annotations and album links on the old version only, and nothing lists them as missing.

## A move and a new file share annotations

**Found by** the simulator; see [the design](../saves-or-moves.md).

**Cause.** `cp f g` and a save of `f` leave the same disk as `mv f g` to another volume and a new `f`. `moveAndNewFileAreToldFromACopyAndASave` runs both between two scans, so no fix exists.

## A new hard link takes the annotations

**Found by** the simulator.

**Cause.** `ln f g` and a save of `f` leave the same disk as `mv f g` and a new `f`: `newHardLinkIsToldFromARename`. Sharing would tag the next `scan.pdf` whenever one is filed under another name.

## A renamed move from a device whose clock is ahead

**Found by** the simulator.

**Cause.** A file under another name matches only if it appeared within 10 minutes before the deletion. If the target's device learns of the deletion later than that, and has not [measured the skew](clock-skew-hides-renamed-move.md), an hour of skew gives the same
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

The matches stay. The last two [were built for](../saves-or-moves.md#other-causes) four seeds of longer runs, and 5 unit tests fail without them.

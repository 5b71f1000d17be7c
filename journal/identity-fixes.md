# Wrong matches that the disk could have told

[The table](identity-table.md) lost, so each known wrong match was examined for evidence that a scanner had and did not use.
Those without any have [a defined outcome](bugs/undecidable-moves.md). Each symptom had a test or a case that failed before its fix.

| Symptom | Unused evidence | Fix | Test |
|---|---|---|---|
| Files that were overwritten, renamed, deleted and then restored got no annotations | The history of the anchor and of the digest | `RestoredContentMatcher`, only if no member is live | `RestoredContentTest` |
| A subdirectory with copies got its parent's annotations | The parent matches in the same round | A directory under another name yields to an ancestor | `SubdirectoryCopiesTest` |
| An unannotated directory below a new one of its name left its ID there | Its inode | One commit creates the new directory and moves the record below it. The listing then finds the inode. No entry is deleted any more, except beyond 64 directories | `DirectoryEvidenceTest.unannotatedDirectoryKeepsItsIdBelowANewOneOfItsOldName` |
| A new hard link took the ID of a file whose directory had moved | The file is still in that directory | A move out of a directory that has left its path waits for the pass's listings | `IdentityLimitsTest.fileInAMovedDirectoryKeepsItsIdBesideANewHardLink` |
| A recent hard link in another volume took the annotations of a saved file | Both names were seen with the inode | `ObservedLinks` stores that, in one local key for each annotated file that has links | `ReplacedNameTest.saveWhileStoppedKeepsItsTagBesideARecentHardLinkInAnotherVolume` |
| A drive's next host missed a save that deleted first | The former host's time of the deletion | `WriteTimes` is a record, `vacated`, instead of a local key | `HostClockSkewTest.nextHostFollowsAFileThatWasDeletedAndWrittenAgain` |
| A volume that was added again blocked an earlier move | The removed record continues no deleted file | Such a record displaces no source of the file's name | `ReaddedVolumeTest.annotatedTargetOfAMoveGetsTheTagDespiteClockSkew` |
| A file that was swapped with an ignored copy of its size got that copy's annotations | The mtimes | They decide if the sizes are equal | `ContraryEvidenceTest.fileThatWasSwappedWithAnIgnoredCopyOfEqualSizeGetsNothingFromItsOriginal` |
| A small directory got the annotations of a deleted namesake whose files had its names and sizes | The bytes | The owner hashes the smallest sampled file. It must be equal if no mtime is | `DirectoryEvidenceTest.smallNamesakeWithoutMtimesMatchesOnlyWithTheContent` |
| A renumbering of more files than the heap holds changed IDs | The chain of renames goes on in the part that is not listed yet | In such a part no file counts as a temporary one | `cases/identity/renumbering_beyond_heap_changes_ids.py` |
| A pool's directory without files lost its ID in another parent, or after its mtime had changed | The mtime, which a move keeps | `EmptyPoolDirectories` searches the volume, and keeps those mtimes current. If the mtime changes between the last scan and the move, `rmdir` and `mkdir` leave the same pool (`emptyPoolDirectoryWithAnUnscannedMtimeGetsNewId`) | `MountsTest`: `emptiedPoolDirectoryKeepsItsIdInAnotherParent`, and `cases/identity/moved_empty_pool_directory_loses_id.py` |
| A renamed copy with a new mtime was not suggested | Its digest was never computed, and a tombstone hid the missing file's | Up to 16 files of the size are hashed. The stored anchor names the version | `IdentityLimitsTest.renamedMoveUnderUnmeasuredSkewAndOldCopyAreSuggested` |

**What failed.** `RestoredContentMatcher` first took every earlier anchor. A scan that takes a new file for a save writes an anchor before it corrects that, so the new file got the annotations back. Only anchors from before the last content count now.
Storing the time of `vacated` from the scanner's clock made it differ from the replica's in three tests; it is now the transaction's.
The rule for subdirectories first applied to any ancestor, and `FILES` 221000037 then lost a directory that moved into its new backup. It now needs a subdirectory of that name in the sample, unless the sample is full.
Giving unannotated directories the deletion and revival that annotated ones had would have renewed the content version of every file below them.

## Other clocks

The scenario `CLOCKS` runs one seed's actions with equal and with skewed clocks, and compares the tags after each. Two ordinary runs could not be compared, since timestamps decide conflicts and change the schedule.
It therefore only adds tags, injects no fault, and lets the household converge after each action. All its devices are connected.

3 of the first 300 seeds failed:

| Seed | With skew | Fix |
|---|---|---|
| 17 | An empty directory was not followed to another device | Its window uses the measured skew too |
| 224, 281 | An old copy under another name passed for the target of a move from a device whose clock was behind | Of the recorded and the corrected time of a deletion, the later one starts the window. The earlier one counts only within 10 minutes, for a clock that has jumped |

Of the next 900, seed 767 failed. When a file moved, its editor's backups got the annotations with equal clocks only, because another device had stamped the anchor that dates an old content.
An earlier content no longer matches a backup name. `matchUnretainedContent` still compares those timestamps, so a move and a new file that over four revisions follow before any match can depend on them.

2 of 1,000 from 222,000,000 failed next. In 222000224, the time at which a source was last seen lacked the correction, so a rewritten copy matched.
In 222000013, this device's clock had passed a deletion's future timestamp, which then counted. It is now limited by its arrival.

## Unrelated files in an ancestor

`FILES` 910000509 on `ba71c54c`: a directory moved below one that had unrelated files with the names and sizes of its former sample, and passed for a subdirectory of that one.
The mtimes must now be equal too, if the moved files have kept theirs: `SubdirectoryCopiesTest.directoryIsFollowedBelowUnrelatedFilesThatResembleItsFormerOnes`.

In `DISKS` 910000034 on that commit, the ancestor had a real copy of the only file of the former sample. [That is fixed too](rare-identity-failures.md#the-last-open-seeds).

## Three seeds of `FILES` on `54846531`

| Seed | Trace | Result |
|---|---|---|
| 51010892 | A directory was replaced by its copy, which reused the inode number of its own subdirectory. A notified pass settled the name, but the full pass still held it, and waited for a listing. `Pass.adoptMoveTargets` took that entry for the subdirectory's new place, deferred the subdirectory as nested, and listed it again, without end. Those listings precede the full pass's, so a read hung | Fixed: a pass adopts only unsettled names. `ConcurrentPassesTest` |
| 51002476 | A stopped device's annotated file was swapped with a file that was seconds old, and trashed. That is a save through a temporary file. The inode came back, and the scanner correctly moved the link to it | [Defined](bugs/undecidable-moves.md). The final state is what the person meant. The oracle requires an annotation to stay on each entry that showed it at the end of a round, also after a correction; it was left as it is |
| 51006364 | Without notifications, a file moved to another volume and was saved there with a backup, before any scan. An unrelated file took its old path 35 s later | [Defined](bugs/undecidable-moves.md): the old content exists only under a backup name, as after a save |

## Unused seeds after these fixes

On a build shortly before `2a3a81cb`, from seed 223,000,000:

| Scenario | Seeds | Failed | |
|---|---|---|---|
| `CLOCKS` | 1,500 | 0 | It has no drives, faults or indirect connections |
| `FILES` | 2,500 | 1 | 223001228 [forks a marked volume](rare-identity-failures.md#six-late-seeds) |
| `DISKS` | 2,500 | 3 | 223001145: a directory was replaced by its copy half a second before its drive changed hosts, and the next host found no replacement at the path, also with the sampled digest switched off. 223001408: a drive stayed unavailable because a former host seemed to have it. 223000294: a note was on no live or missing entry. [Their traces](rare-identity-failures.md#six-late-seeds) |

# Wrong matches that the disk could have told

[The table](identity-table.md) lost, so each known wrong match was examined for evidence that a scanner had and did not use.
Those without any have [a defined outcome](bug-undecidable-moves.md). Each test here failed before its fix.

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
| A renamed copy with a new mtime was not suggested | Its digest was never computed, and a tombstone hid the missing file's | Up to 16 files of the size are hashed. The stored anchor names the version | `IdentityLimitsTest.renamedMoveUnderUnmeasuredSkewAndOldCopyAreSuggested` |

**What failed.** `RestoredContentMatcher` first took every earlier anchor. A scan that takes a new file for a save writes an anchor before it corrects that, so the new file got the annotations back. Only anchors from before the last content count now.
Storing the time of `vacated` from the scanner's clock made it differ from the replica's in three tests; it is now the transaction's.
Giving unannotated directories the deletion and revival that annotated ones had would have renewed the content version of every file below them.

## Three seeds of `FILES` on `54846531`

| Seed | Trace | Result |
|---|---|---|
| 51010892 | A directory was replaced by its copy, which reused the inode number of its own subdirectory. A notified pass settled the name, but the full pass still held it, and waited for a listing. `Pass.adoptMoveTargets` took that entry for the subdirectory's new place, deferred the subdirectory as nested, and listed it again, without end. Those listings precede the full pass's, so a read hung | Fixed: a pass adopts only unsettled names. `ConcurrentPassesTest` |
| 51002476 | A stopped device's annotated file was swapped with a file that was seconds old, and trashed. That is a save through a temporary file. The inode came back, and the scanner correctly moved the link to it | [Defined](bug-undecidable-moves.md). The final state is what the person meant. The oracle requires an annotation to stay on each entry that showed it at the end of a round, also after a correction; it was left as it is |
| 51006364 | Without notifications, a file moved to another volume and was saved there with a backup, before any scan. An unrelated file took its old path 35 s later | [Defined](bug-undecidable-moves.md): the old content exists only under a backup name, as after a save |

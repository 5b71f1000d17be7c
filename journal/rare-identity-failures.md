# Causal order, and the first 100,000 unused seeds

**Problem.** About 1 `FILES` seed in 5,000 failed. Seeds reproduce only on their commit. Each fix below has a unit test that fails without it,
and its seeds pass with it applied as a patch. A patch can also change a seed's later random draws, so the test is the evidence.

## Two clocks

A renamed copy of a directory that appeared a day after the deletion counted as a later selection of its files. The two timestamps came from two devices
(738603 on `21d0eae`, 830429 on `874789e`, 927494 on `46da225`).

| Option | Verdict |
|---|---|
| Always match a complete copy | Not built: each new copy of a template that once moved would get its tags |
| Compare ages, using the other device's newest timestamp | Not built: the answer changes at a restart once that device is silent |
| Store a version vector with the deletion | Not built: a new record, and no bound during a partition |
| **Store locally when the deletion arrived** | Chosen: `DeletionArrivals`. A device that joins later matches its old selections too |

Wrong guess: 805071 on `88610a3` was blamed on skew. Its directory was 31 s old, so equal clocks would have matched it too.
The 10-minute window of a move between devices still compares two clocks.

## Other causes

| Seeds | Cause | Fix |
|---|---|---|
| 805071; 924877 on `46da225` | A sampled file was renamed into an unrelated directory | Under another name, no file may come from a live directory |
| 830509 on `874789e`; 913537 | On an unwatched volume, a read deleted a moved entry without a search | It sweeps first. A re-added backup is no move target |
| 742795 (not replayed) | An unwatched path was refilled, and saved after 10 s | The window of a stopped scanner applies |
| 907120 | Overwritten lookalikes passed for copies without mtimes | All retained mtimes must be recent |
| 933249 | The sample was in a damaged batch | The match by name covers it, unless the directory is also renamed |
| 938721 | A lost host's entry arrived without a scan position, and stayed a duplicate | `ForeignEntries` |
| 939472; 1044354 on `298e23a` | A flipped bit in a name entered a sample, or made a file look moved | Those rows are verified |
| 1016678, 1017749, 1026663 and about 10 more | A swap of equal names passed for a save that keeps the original | The new file was not swapped, and has a new mtime or the original's |
| 1032313, 1039933 | An empty directory's copy was 10 s old when it took the path | The window of a move applies |
| 1040301 | After the clock was set back, a temporary file looked older than its target | The order of their records counts |
| 1052487 | A file in an abandoned copy, and an earlier holder of the path, counted as successors | Neither does |
| 1056393, 1058959 | Discarding a failed commit decoded a damaged row, which ended the scanner | It decodes none |
| 1059334, 1089365 | A detachment's marker was salvaged without the copy of its value (A1) | Such a marker is dropped |
| 1065859 | One salvaged half of an edge blocked that edge | A scanner completes it |
| 1072836 | A failed commit stored a directory's change stamp, so a sweep skipped a move | An abandoned pass marks its changed directories |
| 1073010 | An edit was salvaged before its damaged parent was fetched again, so the superseded note returned as a conflict (A2) | [A property names that parent](salvaged-edits.md#a-parent-that-arrives-later) |
| 1090176 | A file moved into a directory that its copy had replaced. Its reused name was recorded as a save before that directory was listed | The save of an annotated file waits for the listing |
| 1107484 on `9150183` | A path had a second holder, which ruled out a match of the first with the third. Deleting the second removed that evidence | `FormerPositions` includes deleted members |
| 1057393 | Without birth times, a file in a copied directory got the inode number of a duplicate that had just left, and so its ID | In a copied directory, an unchanged name, size and mtime outrank such a number |
| 1087561 | After the clock was set back, a file's future timestamp made it its own new sibling copy, so a save deleted its record | The file is excluded |
| 1090587 | A restored device's baselines had the inodes from before the last saves, so a swap passed for two saves | A baseline of another revision does not prevent the match by digest |
| 1109638 on `9150183` | A digest request failed because the directory was being renamed, and only a full scan repeated it | A directory's new revision repeats it |
| 1111452 on `9150183` | A file moved and its copy took the name, which kept the ID without a search for the inode | An annotated file is searched for first |
| 1113985 on `9150183` | As 1032313, but the directory had been emptied, so its sample retained files | An earlier copy without files gets the window of a move |
| 1202983 on `7c630c3` | A state transfer skipped a file's last save, and the deleted file was described by its previous row | The history of a row comes first |

## The oracles

A restored device edits IDs that ended rounds ago (725932 on `b798513`, 943772, 1083294). In 725932 the file was moved and saved before its target was scanned,
so no evidence exists. `PastListings` now counts evidence from the edited listing, unless that ID is current or annotations have followed from it.

| Planted fault, on `46da225` | Failing seeds of 300, with either rule |
|---|---|
| Write no edges | 150 |
| Edit the live entry's record | 126 |
| Write no markers | 9 |
| Write no anchor | 7 |
| List nothing as missing | 245 |
| Match without the mtime | 13 |
| Hash no annotated file | 20 |
| Take an unnotified rename for a save | 7 |
| Trust a reused inode number | 210 |
| Count hard links as copies | 105 |
| Read a file that has changed | 15 |

In 20,000 seeds the rule applied to 18 annotations with reduced evidence, and still required 7 of them.

`RECORDS` 1000363 on `298e23a` and 1005084 on `d0b9654` failed because an edit also superseded the salvaged copy of a superseded one, as intended. The oracle now requires that parent.

## Runs

| Commit | `FILES` seeds | Failed |
|---|---|---|
| `46da225` | About 44,000 from 900,000 | 9 |
| `298e23a` | 1,000,000 to 1,099,999 | 33, and one that never ended |
| `9150183` | 20,000 from 1,100,000 | 4, on A3: 1107484, 1109638, 1111452, 1113985 |
| The parent of `b21fe93` | 3,000 from 1,200,000 | 1, on A3: 1202983. All pass on `b21fe93`, which fixes it |
| `b21fe93` | 6,000 from 1,203,000 | 1, on A3: 1205461 |

The first run, the third, and the last two together each fail about 1 seed in 5,000, so they show no lower rate.
1202983 and 1205461 fail with the same changes on `7c630c3`. The match of kept originals, added between the first two, caused about 13 of the 33.

## Seeds that the first fixes left

These are seeds of `298e23a` unless a commit is named.

| Seeds | Cause |
|---|---|
| 1078933; 1205461 on `b21fe93` | A swap and a rotation leave the same disk as a save that keeps the original. The product shares the annotations, and the oracle forbids it |
| 1069447 | Without birth times, two files with equal name, size and mtime were swapped. Inode numbers that a mount invents look the same, and must move no ID. Only the digests differ, and the scanner reads none |
| Unknown | `ChainGrouper.regroupChains` never returned, probably on a cycle that a flipped bit had formed. Each step of a chain must now lead to an earlier node, so the loop ends and a cycle is reported as damage (`FingerprintChainsTest`). The seed was not replayed |

The fixes of 1090176, 1107484 and 1111452 need the moved file to be annotated already. A deleted file without annotations leaves a bare tombstone,
so the fault of 1107484 was possible with such a second holder, until [its verdict was stored](bugs/unannotated-second-holder-of-path.md).

## Seeds from 70,000,000

A core runs about 13,000 `FILES` seeds an hour. Each explained failure has a `bug-*.md` file that names its seed.

| Commit | Seeds, about | Failed |
|---|---|---|
| `7d986fa0` | 10,000 from 70,000,000 | 1 |
| Two builds shortly before `36c09d4f` | 16,000 from 70,010,000 and 70,020,000 | 4 |
| `2cb5c1a2` | 6,000 from 70,030,000 | 3, of which 70031989 is a gap of the oracle |
| `c69a42cf` | 9,000 from 70,040,000 | 4, of which 70040344 is a gap of the harness |
| `f6764732` | 8,000 from 70,060,000 | 0 |
| `d1ff9c5b` | 28,000 from 70,070,000 | 7 |

70045558 has [a defined outcome](bugs/undecidable-moves.md).

## Seeds from 90,000,000

These failed on `5ebc067d`, and replay only there.

### Copies, listings and the index

| `FILES` | `DISKS` | Cause |
|---|---|---|
| | 90005191, 90019918, 90020538, 90037101, 90043152, 90043338, 90064926 | A write that kept size and mtime left the fingerprint of another hard link |
| | 90020745, 90051398, 90067370 | The same. The first fix missed these, because it required a digest of the written name |
| | 90023856, 90030783, 90031240, 90037319, 90049342, 90052152, 90054596, 90072470 | [The disk was swapped during a pass](bugs/disk-swapped-during-pass-is-recorded.md) |
| 90018852 | | [An ignored directory was listed again](bugs/ignored-directory-is-listed-again.md) |
| 90019464, 90037172 | 90045267 | [A problem outlived its ancestor](bugs/problem-outlives-its-ancestor.md) |
| 90056148 | 90012253, 90039010, 90062324 | [A damaged index was not repaired, or hid a deletion](bugs/damaged-index-is-not-repaired.md) |

They pass with their fixes applied as patches. Of the swapped disks only 90049342 was replayed, because the other fixes change the random draws.

### Annotations and IDs

41 seeds of `5ebc067d` failed on `AnnotationsSurvive`, `AnnotationsFollowEntries` or `IdsAreStable`. Those with a fix pass with it applied as a patch,
but the first fix below changes the random draws of each run with a full disk, so the tests are the evidence.

| `FILES` | `DISKS` | Cause |
|---|---|---|
| 90014031, 90034489 | 90060050, 90066716 | [A failed write appeared at a later start](bugs/failed-write-appears-at-a-later-start.md) |
| | 90012690 | [A salvaged edit superseded an unseen value](bugs/salvaged-edit-supersedes-concurrent-equal-value.md) |
| 90064840 | | A salvaged note preceded its anchor, so a peer briefly listed it as missing without a name. [The anchor is now written first](bugs/salvaged-note-without-anchor-stays-missing.md) |
| 90007745 | 90026436, 90046227, 90048586, 90059315, 90059559, 90059737, 90068357 | [A future timestamp hid a save](bugs/future-timestamp-hides-a-save.md) |
| | 90004400, 90017786, 90025173, 90025402, 90026309, 90028628, 90055095, 90055261, 90059405, 90067755 | [A drive's hosts disagreed on which file has an ID](bugs/swap-on-a-drive-changes-ids-with-the-host.md) |
| 90072046 | 90031814 | [An outdated sample matched](bugs/outdated-sample-matches-other-directory.md) |
| 90002959 | 90060475 | [A false duplicate blocked a move](bugs/false-duplicate-blocks-directory-move.md) |
| 90010441, 90021223 | | [A recorded digest was ignored](bugs/recorded-digest-is-ignored.md) |
| | 90000489 | [A closed conflict blocked a digest](bugs/closed-conflict-blocks-digest.md) |
| 90033586 | | [A swap was followed by a rotation](bugs/swap-and-rotation-share-annotations.md) |
| 90065416 | | [An older file matched a vacant path](bugs/linked-older-file-matches-vacant-path.md) |
| | 90048785 | [A temporary copy passed for a move](bugs/late-deletion-of-temporary-copy-blocks-path.md) |
| 90026362 | 90016481 | After the clock was set back, `MatchVetoes` withdrew a correct edge. That was fixed soon after `5ebc067d` |
| 90010547 | | The oracle. A directory was annotated and moved under a new name before any file was recorded in it. The oracle counted a file that was listed at its previous path as its content |
| 90031111, 90033588 | 90006466, 90032576 | Defined: [another history leaves the same records](bugs/undecidable-moves.md#other-histories-that-leave-the-same-records) |

## Later seeds

| `DISKS` | Commit | Cause |
|---|---|---|
| 97000093 | Shortly after `e835de51` | [A directory reused an inode number](bugs/reused-directory-inode-takes-id.md) |
| 110001266, 110027839; 130000160 | `299f956d`; `c3b91d4c` | [Clock skew hid a renamed move](bugs/clock-skew-hides-renamed-move.md) |
| 110028258; 130027464, both of `FILES` | `299f956d`; `c3b91d4c` | [A restored device moved an ID to a backup](bugs/restored-device-moves-id-to-backup.md) |
| 127000725 | `ee211a57` | [The first host revived a replaced directory](bugs/first-host-revives-replaced-directory.md) |
| 130008983, 130009127, 130011355, 130017389, 130020288 | `c3b91d4c` | [A former host's clock hid a change](bugs/former-hosts-clock-hides-a-change.md) |
| 110002836 | `299f956d` | [Defined](bugs/undecidable-moves.md): a swapped and trashed file passed for a save, and took its note back when it returned. The oracle also requires the note on the other file. `SaveOrMoveTest.swappedFileThatReturnsFromTheTrashTakesItsTagBack` |
| 110007755; 130031787 | `299f956d`; `c3b91d4c` | A restored device recorded a file again before it synced. It [now waits](single-writer.md): `RestoredStateTest.fileOfALostScanKeepsItsId`. After `volume accept`, both IDs resolve |
| 110029511 of `FILES` | `299f956d` | [A directory returned to its inode number](bugs/undecidable-moves.md#a-directory-that-returns-to-its-inode-number). [Its generation](bugs/reused-directory-inode-takes-id.md#generations) now decides; without one the outcome is defined |
| 130005879, 130034477; 130006458, 130010707, both of `FILES` | `c3b91d4c` | [Later changes outdated the evidence](bugs/evidence-expires-before-match.md) |
| 130027486, 130034042 | `c3b91d4c` | Not examined. They pass with the fixes above |
| 130008577 | `c3b91d4c` | A drive changed hosts before a refilled path was matched. [The time of the deletion is now a record](identity-fixes.md): `HostClockSkewTest.nextHostFollowsAFileThatWasDeletedAndWrittenAgain` |
| 130025037 | `c3b91d4c` | Without birth times, a directory's copy took its path and was emptied between two scans. [Its generation](bugs/reused-directory-inode-takes-id.md#generations) now decides; without one the outcome is [defined](bugs/undecidable-moves.md) |
| 127003705 of `FILES` | `c3b91d4c` | Fails `ReplicasConverge` because of the simulator's reduced limits. A transfer of 369 chunks with a window of one chunk and a round trip of about 150 ms needs 56 s, and changes of its source took the rest. It progressed throughout |
| 130043844 | `da2e4a3d` | [A restored device moved an ID to a backup](bugs/restored-device-moves-id-to-backup.md) |
| 130054004 | `da2e4a3d` | As 110007755 |
| 130047825, 130048244, 130052156, 130053497 | `c3b91d4c` | Not examined. They pass on `da2e4a3d` |
| 130064816 of `FILES`; 140011142 of `RECORDS` | `c3b91d4c`; `da2e4a3d` | [A write met an undecodable row](bugs/undecodable-row-fails-writes.md) |
| 140003543 | `da2e4a3d` | [A hard link was displaced in a volume that was added again](bugs/readded-volume-displaces-sources.md#a-hard-link) |
| 140008610, 140024686 | `da2e4a3d` | [A former host's clock hid a change](bugs/former-hosts-clock-hides-a-change.md) |
| 140010932 | `da2e4a3d` | [A cycle of renames passed for a save](bugs/rename-cycle-shares-annotations.md) |
| 140015277, 140025289 | `da2e4a3d` | [Defined](bugs/undecidable-moves.md): [a directory moved into its backup](bugs/directory-moved-into-its-backup.md) |
| 140012624 | `da2e4a3d` | Before it synced, a restored device took a later file at a path for a save. It now waits, also on a read-only volume: `RestoredStateTest.laterFileOfEqualSizeIsNotRecordedBeforeTheFirstSync` |
| 140026975 | `da2e4a3d` | A move under clock skew was displaced in a volume that was added again. [Fixed](identity-fixes.md): `ReaddedVolumeTest.annotatedTargetOfAMoveGetsTheTagDespiteClockSkew` |
| 156001719 of `FILES` | `6b702648` | [Defined](bugs/undecidable-moves.md): [a directory moved into its backup](bugs/directory-moved-into-its-backup.md) |
| 156100359 | `6b702648` | [A next host's clock blocked a match by path](bugs/former-hosts-clock-hides-a-change.md) |
| 156101203 of `FILES` | `6b702648` | [A path's first holder was forgotten](bugs/forgotten-first-holder-of-path.md) |
| 156201071 of `FILES` | `6b702648` | [Traced and fixed](#the-last-open-seeds) |
| 500167; 170002508 | `6b702648`; `ce3628d8` | [Traced and fixed](#the-last-open-seeds) |
| 156002862 | `6b702648` | A restored device whose clock was set back matched a reused path. [Fixed](single-writer.md#a-path-that-is-reused-after-a-lost-deletion): `RestoredStateTest.pathReusedAfterLostDeletionGetsNoTagThoughTheClockWasSetBack` |

These failed on `da2e4a3d`, and replay on `6b702648` too:

| `FILES` | Cause |
|---|---|
| 130049021 | [Clock skew hid a move from the match by path](bugs/clock-skew-hides-move-from-path-match.md) |
| 140007419 | [A write went through a new link, without birth times](bugs/write-through-new-link-without-birth-times.md) |
| 140023833 | [A restored device took a swap for two saves](bugs/restored-device-takes-swap-for-saves.md) |
| 140028232 | [A sample matched although the inode was found](bugs/sample-matches-despite-inode.md) |
| 140030667 | [A similar file in the parent blocked a second move](bugs/lookalike-in-parent-blocks-second-move.md) |
| 130065320 | [A directory returned to its inode number](bugs/undecidable-moves.md#a-directory-that-returns-to-its-inode-number). [Its generation](bugs/reused-directory-inode-takes-id.md#generations) now decides; without one the outcome is defined |
| 140001961 | [A directory's copy lost the sampled file before it took the path](bugs/copy-loses-sampled-file-before-replacement.md) |
| 140010575 | [Defined](bugs/undecidable-moves.md): [a directory moved into its backup](bugs/directory-moved-into-its-backup.md) |
| 140018167 | A save after a lost swap was recorded under the other ID. [Fixed](bugs/save-after-lost-swap-takes-other-id.md) |

## Earlier sweeps

| Scenario | Commit | Seeds | Result |
|---|---|---|---|
| `FILES` | `298e23a` | 100,000 from 1,000,000 | 34 failed: 27 on A3 (16 on an unrelated entry), 2 on A1, 1 on A2, none on A4. In 4 more, a tree was stale, a scanner ended, or grouping copies never returned |
| `FILES` | `9150183` | 20,000 from 1,100,000 | 4 failed, all on A3 (1 on an unrelated entry). They pass with the later fixes |
| `FILES` | `b21fe93` | 6,000 from 1,203,000 | 1 failed, on A3 (on an unrelated entry, after a swap and a rotation) |
| `FILES` | `12dfa341` | 2,500 from 53,000,000 | None failed |
| Both | `d0cda543` | 2,000 each, from 61,000,000 | 1 of `FILES` failed, on A3 (on an unrelated entry, after a swap with a hard link) |
| `FILES` | `d1ff9c5b` | About 28,000 from 70,070,000 | 7 failed: 3 on A3 (1 on an unrelated entry), 3 on an outdated problem of a volume, 1 on a file that was not listed. 5 pass with the later fixes |
| `RECORDS` | `298e23a`, `eb50bef`, `d0b9654` | 2,000 each, from 1,000,000 | 2 failed, because the oracle lacked a rule for salvaged edits. They pass with it |
| `RECORDS` | `7d986fa0` to `e2ca90a5` | 36,000 in four ranges, from 80,000,000 | 4 failed, all with a damaged index: a false conflict, an exit of the process, and two gaps in the oracle. All four are fixed |
| `FILES`, `DISKS` | `3823776e` | 1,000 each, from 81,000,000 | 1 of `DISKS` failed: a hard link's ID changed with the drive's host. It passes with the later fix |
| `RECORDS`, `FILES`, `DISKS` | `5ebc067d` | 100,000, about 88,000 and about 76,000, from 90,000,000 | 2, 18 and 49 failed. Those of `RECORDS` were a wrong error code with a damaged index and a gap in the oracle, and pass with their fixes |
| `RECORDS`; `FILES`, `DISKS` | `6ba24b8c`; `299f956d` | About 53,000, 32,000 and 29,000, from 110,000,000 | 0, 2 and 4 failed |
| `FILES`, `DISKS` | `c3b91d4c` | About 66,000 and 58,000, from 130,000,000 | 6 and 19 failed |
| `RECORDS` | `da2e4a3d` | About 27,000 from 140,000,000 | 1 failed, on the error of a write with a damaged index. It passes with the later fix |
| `FILES` | `da2e4a3d` | About 31,000 from 140,000,000 | 6 failed on A3, and 1 on a hard link's outdated mtime. 5 pass with the later fixes |
| `DISKS` | `da2e4a3d` | About 27,000 from 140,000,000 | 8 failed on A3. 4 pass with the later fixes |

## Seeds that replay only on `54846531`

`FILES` 156201071 and `DISKS` 500167 and 170002508 stopped failing when [a volume got a single writer](single-writer.md), and not through the nomination of copies, as was first assumed.
That change only altered their schedules; [their causes](#the-last-open-seeds) were traced later. `FILES` 51002476, 51006364 and 51010892 [were traced](identity-fixes.md#three-seeds-of-files-on-54846531).

## Six late seeds

All six pass on `fe1d15f2`, which proves nothing, because later changes alter a seed's schedule. So they have unit tests instead of entries in `SimulationTest`.
The first four replay on a build of about `55cb58f5`.

| Seed | Trace | Result |
|---|---|---|
| `DISKS` 223000294 | A device resolved a conflict, replaced that note, was restored, and resolved the conflict again. A parent was in the future, so both resolutions got one timestamp, and the second was hidden as a salvaged copy of the first (A1) | [Fixed](salvaged-edits.md#an-edit-that-is-repeated-after-a-restore). With the fix as a patch, the run is the same until that note shows as a conflict, and passes |
| `DISKS` 223001145 | A directory was replaced by its copy, and the drive moved before the match, to a host whose clock was 2.5 hours behind. `PathMatcher.findReplacementAt` refuses a deletion in the future, as after a clock was set back. The note is listed as missing | Fixed: that condition applies only to this device's own deletions. `HostClockSkewTest.nextHostWhoseClockIsBehindFollowsAFileThatWasDeletedAndWrittenAgain` |
| `DISKS` 223001408 | Two former hosts had claimed a drive with later timestamps than its current host's. Their claims arrived one after the other, and each won. `WriterGate` allows two claims, and then reports that another device has the disk attached | Fixed: a claim counts only if it has superseded this device's. Each new claim supersedes its rival, so two devices that share a disk still stop. `LateClaimsTest` |
| `FILES` 223001228 | A host was reinstalled while the only other member's disk was full. The successor gave up the last scan, which that member showed later | The history that [`a7d41c3e` fixes](single-writer.md) (`PendingBatchesTest`). Not replayed with that fix |
| `FILES` 221002094, on a build before `cb63be58` | The process died after a volume without birth times was added again, before its first scan. The disk passed for another one | The history that [`cb63be58` fixes](which-disk.md) (`SwappedDiskTest`). Judged from the log, and not replayed with that fix |
| `DISKS` 910000034 on `ba71c54c` | [An ancestor had a real copy of a sampled file](identity-fixes.md#unrelated-files-in-an-ancestor) | [Fixed](#the-last-open-seeds) |

## The last open seeds

Each was replayed on its own commit, and reduced to a test that failed on the current code.

| Seed | Trace | Fix | Test |
|---|---|---|---|
| `DISKS` 910000034 | A directory moved below one that had a copy of the only file of its predecessor's sample, and passed for a sorted subdirectory. The reduced history showed a second fault: the predecessor then matched that parent, which got the tag (A3) | A predecessor whose complete sample lacks the subdirectory has not sorted anything. Its sample matches no later selection that existed beside a successor | `SubdirectoryCopiesTest.directoryIsFollowedBelowCopiesOfItsFormerFiles` |
| `DISKS` 500167 | A rotated file moved to a drive whose host's clock was 2.4 hours behind. The drive then came to the source's device, which looked for the old content only around its own time | `ReplacedContentMatcher` also searches by each former host's clock, among that host's records | `HostClockSkewTest.rotatedFileThatMovedToADriveIsFollowedByItsNextHost` |
| `DISKS` 170002508 | Without birth times, a directory's temporary copy reused its inode number and took its ID | [The generation](bugs/reused-directory-inode-takes-id.md#generations) | `cases/identity/reused_directory_inode_takes_id.py` |
| `FILES` 156201071 | A directory with a removed link yielded its target to a likelier origin: a directory that had its only file among four others | An origin needs half of its own sample in the target | `ReaddedVolumeTest.tagThatLostToADismissalFollowsADirectoryThatMovedMeanwhile` |

Wrong guess: 156201071 was first blamed on the dismissal alone, and a test of only that passed.

## Seeds from 310,000,000

On `44697ba6`, about 10,000 seeds of `FILES` and 8,000 of `DISKS` from 310,000,000 gave the first four. The last is from about 7,000 from 320,000,000, on a build shortly before `57ff11f9`.

| Seed | Trace | Result |
|---|---|---|
| `DISKS` 310006528 | A directory was emptied, and later deleted. Its sample had a timestamp in the future, so the emptying seemed not to have happened yet, and a new directory with a copy of its file got the annotations (A3) | Fixed: the emptied sample holds the time. `DirectoryEvidenceTest.laterCopyOfAFileThatLeftADeletedDirectoryGetsNoTag` |
| `DISKS` 310005357 | Two files were swapped and one was rewritten, unscanned, on a next host whose clock was behind. Both revisions got raised timestamps, so the old content did not count as having appeared with the save | Fixed: `WriteTimes` also stores the time of a save with a raised timestamp, and candidates are dated by it. `HostClockSkewTest.swappedFileThatWasRewrittenWithItsOwnContentKeepsTheTag`. Such a save had always counted as just made, so a copy of its old content got the tag an hour later (A3): `copyOfTheContentBeforeASaveAnHourAgoGetsNoTag` |
| `FILES` 310008804, and 330002177 on a later build | A file with a scanned hard link was rotated. Before a scan, its directory was replaced by a copy, or the rotated file moved to another volume | [Defined](bugs/undecidable-moves.md): a save and a copy of the link leave the same disks, so the annotations stay at the name |
| `FILES` 310009734 | A directory moved under a new name into its backup, which had shared its annotations since the owner's store was damaged | [Defined](bugs/undecidable-moves.md): moving its files into a new subdirectory of the backup makes the same calls. The annotations stay on the backup |
| `DISKS` 320000069 | A device with a read-only volume was restored, and took a later file at a deleted one's path for a save before it had synced | [Defined](single-writer.md#a-path-that-is-reused-after-a-lost-deletion): a snapshot's rollback leaves no trace, and the sync repairs it (`RestoredStateTest.reusedPathWithoutATraceOnTheDiskIsASaveUntilTheFirstSync`). The simulator restores only the store, so its index image was newer. A start does not take that for a rollback, because a restored state directory has the older image too |

## Seeds from 410,000,000

A seed takes 0.3 to 0.5 core-seconds in one long-lived JVM with the parallel collector, without disk or log. The profile is flat: a third is the oracle's reading of every device's state,
and most of the rest is the product's commits. An index of the oracle's writes, the removal of a regular expression and smaller bitmaps gained little, so the seeds were not made cheaper by checking less.

| Build | `FILES` | `DISKS` | Failed |
|---|---|---|---|
| `55c1859c` | 9,000 from 410,000,000 | 7,000 from 420,000,000 | 4 |
| Two builds shortly before `8f44cb7b` | 16,000 from 411,000,000 and 412,000,000 | 13,000 from 421,000,000 and 422,000,000 | 7 |
| `145b9dae` with the change of `931e87d6` | 8,000 from 413,000,000 | 7,000 from 423,000,000 | 1 |
| `f3a4216b` with the fix of the simulated watcher | 22,000 from 414,000,000 | 18,000 from 424,000,000 | 7 |

The counts are rounded down to thousands. Of the 100,000 seeds 19 failed: 7 on bugs that are fixed, 4 on defined outcomes, 7 on faults of the oracle or the simulator, and one on a bug that is open.
No sweep has run on the code with all of these fixes.

| Seed | Trace | Result |
|---|---|---|
| `DISKS` 420003565 | A salvaged edit arrived before the concurrent edit that had superseded its parent | Fixed: it depends on that edit. `SalvageTest.copyDependsOnTheConcurrentEditThatSupersededItsParent` |
| `DISKS` 420004530 | An edge was withdrawn while another device resolved a conflict between the two files' values | Fixed: the edge is restored. `RestoredVolumeTest.bothFilesKeepAResolutionThatWasConcurrentWithTheRestoration` |
| `DISKS` 421001822 | A directory was as old as a deletion, and got copies of the deleted files much later | Fixed: a selection is dated by its files. `ArrivalEvidenceTest.directoryThatIsAsOldAsTheDeletionAndFilledDaysLaterGetsNoTag` |
| `DISKS` 422000134 | The record of a file's inode had a timestamp in the future, which hid a rotation | Fixed: its content version dates it. `HostClockSkewTest.rotatedCopyIsFollowedThoughTheInodeWasRecordedInTheFuture`. Only the seed was run without the fix |
| `DISKS` 424002335 | A read-only disk returned between a probe's readings of another disk's root and of the sample. It passed for a copy, so a deletion waited for `volume accept` | Fixed: the root is read again. `SwappedDiskTest.diskThatReturnsDuringTheCheckOfAnotherIsNotTakenForACopy` |
| `FILES` 414000630 | A damaged checkpoint held the only record and anchor of a directory, whose later rating was salvaged | [Defined](bugs/salvaged-note-without-anchor-stays-missing.md): the rating is listed as missing, without a name. The oracle cannot attribute it |
| `FILES` 414009022 | A reinstalled device needed 420 chunks of one revision, with a window of one chunk and a round trip of about 150 ms. That took 62 s | The simulator's reduced limits, as 127003705. With a longer timeout the seed passes |
| `FILES` 414013881 | A file was rotated and trashed before a scan, which passed for a save. When it returned, it took its note back | [Defined](bugs/undecidable-moves.md), as 110002836: the oracle also requires the note on the new file |
| `FILES` 414016081 | An excluded file was shared again on a new volume, by a device whose clock was behind. When that volume was removed, the exclusion seemed later, so only the first host listed the tag as missing | Fixed: the edge orders the two. `ReaddedVolumeTest.fileThatWasSharedAgainIsListedAsMissingThoughItsExclusionHasALaterTimestamp` |
| `DISKS` 424014766 | A commit's snapshot read a damaged row for the tree's digest, which ended the apply thread | Fixed: the commit reads it, and rebuilds the index. `IndexDamageTest.noDamageOfAReplacedFingerprintEndsTheApplyThread` |
| `FILES` 414018663 | While a directory's host was reinstalled, its backup got a provisional edge. The only sampled file had been saved since the backup, so the returning directory passed for a new one of that name, and the edge stayed until the sample changed | Fixed: the siblings of each sampled file count too. `RestoredVolumeTest.restoringAVolumeSeparatesADirectoryWithASavedFileFromItsCopy` |
| `CLOCKS` 910072 | A copy was as old as the skew between two clocks | Fixed: the arrival of the deletion confirms the skew. `ArrivalEvidenceTest.copyThatIsAsOldAsTheClockSkewGetsNoTag` |
| `FILES` 410003418; `DISKS` 510001086 | A directory moved into its backup | [Defined](bugs/undecidable-moves.md). The oracle excuses only the first, whose backup has the directory's name |
| `FILES` 411000406 | Without birth times, a scanned copy replaced its directory, and a file in it was rotated | [Defined](bugs/undecidable-moves.md). The oracle does not excuse it |
| `DISKS` 420003535 | A resolution left with its values when their edge was withdrawn | The oracle: a resolution names no entry |
| `FILES` 411005068 | A detachment left a value on the ID that an entry had while it was excluded | The oracle lacked that ID |
| `FILES` 411005187, 412006805, 412007163 | A scan repeated a lost revision exactly | The stricter `MarkedVolumesHaveOneWriter` took it for a salvaged copy |
| `DISKS` 423002308 | A flush of the simulated watcher did not deliver the notifications of an unmount, as inotify's does | The simulator |

`CLOCKS` 910072 and `DISKS` 510001086 are from other runs.

The simulator found 15 of the 16 faults that were planted for `FILES` and `DISKS`, each within 160 seeds. It missed `renumber-drive-on-each-host` in 300 seeds, and so did the unit tests:
a drive's log of inodes now prevents the history that this code repairs. `RenamedEntriesTest` now also runs without the log.

## The oracle's exemptions

An entry that was ignored and then renamed had to keep nothing. It must now keep its annotations if its inode is still in its volume.
The oracle excuses a move into a backup of the same name, and the rotation of a file with a scanned hard link. Rarer defined outcomes fail their seeds and are traced by hand, because each rule can hide a fault.

`MarkedVolumesHaveOneWriter` admits a concurrent renewal of a content version, but in no state may it win against another kind of revision. A waiting device [needs that revision](single-writer.md#reads-while-a-device-waits) to serve unverified bytes.
A salvaged copy is checked as its original.

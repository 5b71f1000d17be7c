# One writer per volume

## Problem

Two replicas could record one disk without having seen each other's records: a device and its own restored backup, or two hosts of a portable drive.
Each took the other's renames for saves and gave new files second IDs. Repairs then guessed the order from clocks, and six known issues were the cases that they missed.

## Fixed disks

The marker must prove that a replica is behind, and a crash must never produce that proof.

| Option | Verdict |
|---|---|
| Compare generations, as before | The marker was written before the commit, so a crash in between looks like a restore. That is why the old wait had a timeout of 5 minutes, after which it forked |
| Store an intent before each marker write | One more fsync before a change is visible |
| Put each batch on the disk, in a stream of its own | Exact, but a vector entry per volume and four fsyncs per batch of a crawl |
| Commit, then name the change in the marker, then commit the position | Chosen. One marker write as before, and now after the change is visible |

The options were compared by their writes; none was timed.

The wait has no timeout. It ends when the change arrives, with `volume accept`, or, if the writer is this device or a retired one, once every member has been seen to lack the change.
A local key remembers the last commit, so a marker that a crash or a full disk left behind is updated later.

A rollback stays undetected if the state directory keeps its inode and the marker names none of the lost changes: the disk was unwritable, or the process died between the commit and the marker, which in a crawl are up to 2 s apart. `ForkRepair` still merges those scans.

A change that was given up can still arrive. In one of 3,000 `FILES` seeds, a device was reinstalled just after it had sent a scan to a member whose disk was full. That member reported that it lacked the scan, the new device recorded the volume, and the member then showed both.
`FILES` seed 910000120 on `ba71c54c` showed how: the member kept the batch in memory, and saved it at its next retry, up to 5 s after it had space.

| Option (only the last was built) | Verdict |
|---|---|
| Discard the unapplied batches of a retired device | They may be the last copy of its edits, and a failed write may have stored them |
| Put them into the member's vector | Peers would request what it cannot serve, and count it as a holder |
| A flag for "has unapplied batches" | A batch whose dependency is lost for good would make the wait endless |
| The status names what each stream's next batch waits for | Chosen. A member does not count while it waits for nothing but space, or for a change that this device holds |

The names are compared with the current snapshot, so the order in which the members are met does not matter. `PendingBatchesTest` has both cases.
A sync with a member also counted if it preceded the retired device's last scan. It must now follow the first sight of that marker (`VolumeAdoptionTest.syncBeforeARetiredHostsLastScanDoesNotEndTheWait`).
A retired device that still runs can deliver its scan to a member that has not heard of the retirement; that fork is merged like one after `volume accept`.

## Wrong guesses

- "A device without other members can give up a missing change at once." Two running clones on one disk then took it from each other in every round. A change that appears in the device's name after it has been current is now never given up.
- A waiting volume counted as scanning. Without a timeout, that would have stopped the comparison of copies on every other volume.

## Portable drives

| Option | Verdict |
|---|---|
| Commit in the store, then copy to the drive | A drive that is pulled in between forks, or makes its next host wait for a network |
| Write to the drive from the apply thread | A slow drive blocks every edit |
| A stream per drive: prepare, write a segment, write the marker, apply | Chosen |

- A segment is an ordinary bundle with batches beyond its vector. With those inside the vector, an importer would note that the exporter holds them, and after a pulled drive would tell it that it had been rolled back.
- For the same reason the ID of a drive's stream ends in a 16-bit tag, and `ForkDetector` ignores it.
- A commit depends on its device's other streams, so each device's changes still appear in order. A segment therefore has all that the drive lacks, and segments are merged by size.

## Reads while a device waits

A file without a ctime, as on exFAT, is unverified after each mount, and its first read needs a new content version. That is a revision, which a waiting device must not write.

| Option | Verdict |
|---|---|
| Serve only what the inode log proves unchanged | Built first. Nothing opened on a full or read-only exFAT drive, nor after `chmod -R a-w` |
| Serve by size and mtime under the old version | No revision, but a tag editor's rewrite puts other bytes under one ETag, and a resumed download mixes them |
| Serve only files with a recorded digest, after hashing | Few files have one |
| Write a revision that changes only the content version and keeps its parent's timestamp | Chosen |

Every other successor of that parent has a greater timestamp, whatever the clocks say. So such a renewal can be concurrent with another host's revision, but never wins, and the next repair drops it.
It is the one kind of concurrent revision that `MarkedVolumesHaveOneWriter` admits, and only as a losing leaf.

## The inode log

The old file was rewritten whole, up to minutes after a commit. The log is appended before the marker, has a checksum per block, and is stored twice on a drive. It also holds the ctime, so the next host keeps the content versions.

## Repairs

`AbsentDriveRepair` worked only on marked volumes, and is deleted. Deleting `DeletionLog` too was a mistake: a restored device that scans without a peer then put a note on a later file.

`ForkRepair`, `ForkedSaveRepair`, `ReusedPathRepair` and half of `OutdatedWinnerRepair` remain for unmarked volumes, undetected rollbacks and `volume accept`. The last three were switched off together as a trial:

| Check | With them | Without |
|---|---|---|
| 600 `DISKS` seeds from 731000000 | All pass | All pass |
| 87 tests of restores, handovers and forks | All pass | 15 fail: 8 of a reused path, 3 of a save with a backup, 4 of an outdated winner on an unmarked drive |

So the simulator no longer needs them, but each one decides a history that can still occur, and they stay.

`ForkRepair` merged any two records of one name, so swapped files shared their annotations. `MovedDuplicateRepair` now runs first. If the two differ and the disk contradicts one, that one moves:

| Evidence | It moves to |
|---|---|
| It has a losing rename by the host of the other, which matches the disk | That name |
| Exactly one record of another stream has its size and mtime, matches the disk, and has its inode. If the inode is unknown, that record must have had its name | That record, with which it is merged |

Size and mtime alone were rejected: a copy with preserved times would take the annotations of a file that was then edited. The search reads every row once per directory with such a pair; it was not timed.
Queuing the destination for a later pass was tried first, and left a name listed twice in between.

A file that was moved and also edited is found by its inode among the other scan's newer files. A save after a lost swap [has its own repair](bugs/save-after-lost-swap-takes-other-id.md).

While the disk is absent, its host merges only what the attached repair would merge whatever the disk holds (`AbsentDiskMerge`). Unlike `AbsentDriveRepair` it deletes nothing for being unseen, and its revisions lose to every concurrent one, since the disk may be at an unsynced host.
Hiding one of two equal names in the tree was rejected: directories would need a union in listings, searches and sums.

No fix can exist for the rest, and [the manual](../docs/matching.md#two-scans-of-one-disk) states each outcome:

| History | Its twin | Test |
|---|---|---|
| Host A records one version, then B another, and the drive is unplugged | B records its version, then A. Neither wrote to the drive or had the other's records, and either clock can be ahead | `ForkedDriveTest.differentVersionsAreBothListedUntilTheDriveReturns` |
| A file without a known inode is moved before the second scan, and another takes its name | It is copied with its mtime, and saved | `ForkedDriveTest.editedFileKeepsItsTagThoughACopyHasItsFormerContent` |
| A person annotates the misplaced save, meaning the file | They mean the entry whose annotations they saw on it | `LostSwapTest.saveThatIsAnnotatedBeforeTheSyncKeepsItsId` |

## Cost

One process with a 512 MB heap adds 100,000 empty files in 1,000 directories and rescans them. Then single files are written 0.45 s apart, and polled until they are listed. The builds alternated on a 32-core machine with a load of 16 to 68, so only the pairs compare. No USB drive was measured.

| Measurement | Before | After |
|---|---|---|
| Median until a save is listed, fixed disk, against the previous release | 11.9, 7.7, 35.5 ms | 11.5, 7.2, 29.7 ms |
| The same on a portable drive | 7.4, 6.9, 21.5 ms | 19.4, 21.0, 43.6 ms |
| First scan of a portable drive, against the previous release | 1.2, 1.4, 4.3 s | 1.8, 1.6, 5.5 s |
| First scan of a fixed disk, against the previous release | 0.7, 0.9, 2.1 s | 2.1, 1.1, 7.2 s |
| The same, against this build without the inode log | 1.9, 2.2, 1.8, 2.1 s | 2.3, 3.1, 3.0, 2.6 s |
| Median until a save is listed, against that build | 15.9, 18.8, 19.5, 16.7 ms | 17.6, 15.1, 16.4, 16.7 ms |

A drive's change waits for its segment, two appends and the marker, each with an fsync. The log has 32 bytes per entry. It costs a first scan 4 to 12 µs per entry, which was not profiled; the scanner's own thread encodes it and reads it back before each full pass.
A first attempt wrote the files 50 ms apart, and measured only the limit of five passes a second: 150 ms for every build.

## A path that is reused after a lost deletion

The wait removes this fork unless it is overridden or the rollback is undetected. Three gaps of the repair remained, and are closed:

| Gap | Fix |
|---|---|
| The log held 100 deletions | It holds 100,000, and is recomputed only when a relevant row is new |
| A file of the deleted one's size passed as its return, because it was not hashed yet | The repair hashes it |
| After a clock was set back, the deletion won and the pass revived the record | The repair also runs before the pass, finds the deleted inode by its content version, and takes an mtime far before the deletion like one far after it |

No fix can exist for the rest:

- **Before the first sync, if the lost scan wrote nothing to the disk and the state directory shows no restore.** Compare a device that is stopped at the time of the backup while an editor saves the file by a rename. Both have the same store, marker and log, and a new inode at the path. That save must keep its annotations.
- **After it, if the new file's mtime is within 10 s of the deletion.** That was 10 minutes, and any time without birth times, until those cases [became suggestions](suggesting-instead-of-matching.md). So it is if the lost scan ended between the two steps of a save.
- **After it, if the file was annotated meanwhile.** Nothing shows which of the two files the person meant, having seen the earlier annotations on it.

## A backup that is restored with its marker

With birth times, the root's identity and a marker that is not the file that was written prove a restore onto the current disk, so files that were set back are ordinary revisions. A missing entry still makes an old copy, since a restore may be incomplete.

Without birth times no fix can exist for a restore that the device did not watch. Take a backup drive that got the marker once and is updated with `rsync --ignore-existing`. It has the old marker, the old versions and every later name, exactly like the disk after that backup was restored over it.
A file named after the position, which a restore would not delete, was considered and fails on the same backup. Scanning that drive would make the real disk an old copy, so both are refused.

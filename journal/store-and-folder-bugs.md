# Bugs of the store, folders and commands

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `2027.log` in the state directory prevented the start | To read the tables without their log, the store named its parent as RocksDB's `wal_dir` | The runtime's `lib` directory. A temporary one would need free space | `RocksKeyValueStoreTest` |
| `init` failed below a name with a character above U+FFFF | RocksDB's binding passes paths as modified UTF-8 | On Linux, a path through `/proc/self/fd`; elsewhere a refusal that names the cause. A symbolic link in a temporary directory could be deleted under a running store | `RocksKeyValueStoreTest` |
| A folder moved below a month took the month's path | Missing ancestors were created, and a subfolder keeps its name against a group | The move or creation is refused. Refusing every creation was wrong: a phone's queued album must be accepted, so only there the group gets a suffix | `TreeEditorTest` |
| `tag add A B trip` stored `B` as a tag | Only the first argument was a path | Further paths are edited in one request. `tag remove` still removes such a tag from the first path | `IdentityCommandsTest` |
| `verify` once failed with a missing log during a flush | Judged from the stack trace: disabling deletions does not wait for one that has begun | A log that vanishes is skipped. The sequence numbers still reveal a lost write | `StoreDamageSweepTest`, which rarely reaches it |
| A merged placeholder was listed twice after a second deletion | Only its shown record was deleted | Deletions write the same records as moves | `MergedFoldersTest` |

## No fix can exist

**A change whose every copy is damaged.** Take two histories in which an unsynced edit sets different values, and damage then overwrites that batch with zeroes in
both copies of the store, while the device is stopped and no index image holds the edit. All disks are equal afterwards, so no program returns the right value in both.
More copies only move the bound. The field keeps its previous value, and `status` reports the damage (`SalvageTest.editWhoseOnlyBatchIsDamagedLeavesThePreviousValue`).
The second folder and the replaced value that could show after a salvage are [fixed](salvaged-edits.md#while-the-salvaging-device-is-away).

**A sidecar's date that was removed under 0.2.0.** That version did not record which sidecar gave a date, and a tombstone has no name. In one history `a.xmp` gave the date
and lost it, and a dateless `a.jpg.json` was deleted. In the other the deleted `a.jpg.json` gave the date, and `a.xmp` was edited without ever having one. Disks and records are equal,
but the date must go in the first and stay in the second. It stays, because the record may be its only copy.
Any tombstone of a file can be that second sidecar, so withdrawing the date is wrong in some history of every volume on which a file was ever deleted (`CaptureDateTest.dateOfAnUnrecordedSidecarStays`).
A volume without a tombstone has such a history too. Once a directory has any sidecar on record, the reader opens every possible sidecar name on the disk, recorded or not. So the second sidecar can have been ignored,
or have come and gone between two scans, and the dateless `a.xmp` is all that either history leaves (`dateOfAnUnknownSidecarStaysOnAVolumeWithoutDeletions`).

**A conflict with what a damaged edit had superseded.** A device holds S, the damaged P, and its own E, which supersedes P. In one history P superseded S. In the other P had not seen S, and won; an edit supersedes only the winner, so S is a kept conflict.
Only P's bytes differ, and they are gone. Hiding S would lose a conflict in the second history, so it shows in both until a device that has P connects
(`SalvageTest.valueThatTheDamagedParentSupersededIsAConflictUntilThatArrives` and the test after it).

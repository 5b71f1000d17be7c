# A restored marker made the current disk an old copy

**Found by** The independent test of disks and annotations.

**Symptom.** After a backup was restored with its `.hometree`, the volume was `old_copy`.

**Cause.** The guard compared only the marker's position.

**Fix.** On the recorded root of the volume's host, an outdated marker is replaced if every recorded entry is present, each file with its size and mtime.

**Still open.** If a file differs, the state remains `old_copy`: `OldCopyTest.restoredBackupThatSetsAFileBackIsScanned` is expected to fail.

**Cost.** One status read of each entry. A rollback of that root is [told apart by the marker's inode](old-clone-replaces-current-disk.md).

**Test.** `OldCopyTest.restoredMarkerOnTheCurrentDiskIsReplaced`, `diskThatWasRolledBackIsAnOldCopyUntilItsFilesReturn`, `cases/identity/restored_marker_makes_disk_an_old_copy.py`.

# An old copy without a marker deletes newer entries

**Found by** The developer of the volume guard, by reading the code.

**Symptom.** An old copy took the place of a read-only volume, and the newer files were recorded as deleted.

**Cause.** A root without a marker is accepted if it has half of a sample of the files.

**Not fixed.** The copy equals a later copy from which those files were deleted. Requiring the recorded file with the greatest mtime would refuse both.

**A second case, fixed.** A marked copy that a device changed and scanned more often than the original before they synced became the current disk, because the positions only count scans.
The marker now also holds the last generation of each device, as a version vector. If an active device has a later position on another root, and the disk lacks a recorded entry, the volume is `old_copy`.
Except [on FAT](concurrent-fat-copy-deletes-entries.md), the roots are compared because two hosts of one network share overwrite each other's vectors.

**Cost.** Both disks are then `old_copy` until `volume accept`. One marker line for each host.

**Test.** `OldCopyTest.oldCopyThatWasScannedBeforeASyncDeletesNothing`, and the expected failure `oldCopyOfAReadOnlyVolumeDeletesNothing`.

**Later.** Fixed for the first case too: see [Which disk is this?](../which-disk.md).

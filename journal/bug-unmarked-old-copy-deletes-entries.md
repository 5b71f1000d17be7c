# An old copy without a marker deletes newer entries

**Found by** The developer of the volume guard, by reading the code.

**Symptom.** An old copy took the place of a read-only volume, and the newer files were recorded as deleted.

**Cause.** A root without a marker is accepted if it has half of a sample of the files.

**Not fixed.** The copy equals a later copy from which those files were deleted. Requiring the recorded file with the greatest mtime would refuse both.

**A second case, also open.** A marked copy that a device changes and scans more often than the original before they sync becomes the current disk: the positions only count scans, and either disk has files that the other lacks.

**Test.** Expected failures in `OldCopyTest`: `oldCopyOfAReadOnlyVolumeDeletesNothing`, `oldCopyThatWasScannedBeforeASyncDeletesNothing`.

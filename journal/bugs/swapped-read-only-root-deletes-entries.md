# Another card was scanned as a read-only volume

**Found by.** The independent test of disks and annotations.

**How it showed.** A second locked card with a `DCIM` directory deleted the first card's entries, and an album served the second card's photo.

**Cause.** Without a marker, one equal top-level name counted as recognition, in `VolumeGuard` and in `VolumeRegistrar`.

**Fix.** Both use `RecordedFiles`, the guard once for each mount. `volume accept` counts as recognition until the disk leaves; it had no effect on a read-only
FAT card without a common name.

**Cost.** A read-only FAT disk or share on which most files were changed or moved while it was away needs `volume accept`.

**Test.** `SwappedDiskTest.otherReadOnlyCardIsUnavailableUntilAccepted`.

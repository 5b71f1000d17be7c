# A read-only volume took over another volume's drive

**Found by.** The independent test of disks and annotations.

**How it showed.** Two drives took turns at one mount point. The read-only volume scanned the other drive, overwrote its marker, and then refused its own disk.

**Cause.** Another volume's marker counted as no marker.

**Fix.** A marker that was written to this very root, for another volume that can be attached here, refuses the disk even if its files agree, as those of a
backup do. Refusing every foreign marker was rejected: a read-only backup contains the marker of its source.
The marker also outranks an equal root identity, which two disks have if their roots were created in one clock tick.

**Cost.** None.

**Test.** `SwappedDiskTest.readOnlyBackupDoesNotTakeOverMarkedOriginal` and `markedDiskWithTheRootIdentityOfAReadOnlyVolumeIsNotThatVolume`.

# A copied marker changed which volume a drive was

**Found by.** The independent test of disks and annotations.

**How it showed.** After `cp -a Travel/. Backup/`, the Travel volume listed the backup's files, and the real drive was `old_copy`.

**Cause.** `VolumeGuard` trusted the marker over the root's identity.

**Fix.** A marker that was written to another root is refused if the household records this root for another volume. That volume's scanner then restores its own
marker. FAT roots have no identity, so this does not cover them.

**Cost.** None.

**Test.** `SwappedDiskTest.copiedMarkerDoesNotChangeVolumeOfDisk`.

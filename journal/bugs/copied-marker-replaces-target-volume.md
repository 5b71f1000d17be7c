# A copied marker changed which volume a drive was

**Found by.** The independent test of disks and annotations.

**How it showed.** After `cp -a Travel/. Backup/`, the Travel volume listed the backup's files, and the real drive was `old_copy`.

**Cause.** `VolumeGuard` trusted the marker over the root's identity.

**Fix.** A marker that was written to another root is refused if the household records this root for another volume. That volume's scanner then restores its own
marker. A root without an identity, as on FAT, gets an empty `.hometree/volume-ID`, which a copy does not replace. A drive that is mounted with two of them may be either volume, and is refused.

**Cost.** Such a drive needs `volume accept`. A drive gets that file with its next marker.

**Test.** `SwappedDiskTest.copiedMarkerDoesNotChangeVolumeOfDisk`, `cases/identity/copied_marker_moves_volume_to_fat_drive.py`.

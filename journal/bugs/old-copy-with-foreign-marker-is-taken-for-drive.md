# An old copy with another volume's marker was taken for the drive

**Found by** the independent test of disks. Version 0.4.0 did not have it.

**Symptom.** An exFAT stick held an old copy of a drive and a copy of another volume. Mounted in the drive's place, it was scanned as the drive: the tree listed older files and those of the other volume, and the drive became `old_copy`.

**Cause.** `VolumeGuard.isOverwrittenDisk` counted the tag and the sample as two signs, but a copy has both. Another serial number was only a missing sign.

**Fix.** Another serial number excludes the disk. With only the tag and the sample, it must have every recorded entry unchanged.

**Test.** `cases/disks/old_copy_with_foreign_marker_is_taken_for_drive.py`.

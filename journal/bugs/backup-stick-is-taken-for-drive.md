# A backup stick was taken for an unplugged drive

**Found by.** The independent test of disks and annotations.

**How it showed.** A portable drive was copied in part to an exFAT stick. Once the drive was unplugged, the tree listed the stick's private files, deleted what the stick lacked, and took the drive for an old copy.

**Cause.** `DriveLocator` accepted the marker on any root without a ctime, and all FAT roots have one identity.

**Fix.** A marker on FAT or exFAT holds the disk's serial number, and the locator refuses a root to which the marker was [evidently copied](../copied-markers.md).

**Test.** `cases/disks/backup_stick_is_taken_for_unplugged_drive.py`, and from exFAT to exFAT `copy_between_exfat_disks_changes_no_volume.py`.

# A copy onto an exFAT volume made it unavailable

**Found by.** The independent test of disks and annotations.

**How it showed.** After `rsync` of another volume onto an exFAT drive, the drive's own volume was `unavailable` until `volume accept`.

**Cause.** The copy replaced the marker, and only a root with a birth time was recognised without its own.

**Fix.** `VolumeGuard.isOverwrittenDisk` recognises it by two of its tag, its serial number, its mount and a sample of its files. The next change rewrites the marker.

**Test.** `cases/disks/copy_between_exfat_disks_changes_no_volume.py`.

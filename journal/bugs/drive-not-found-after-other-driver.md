# A portable drive was not found after a scan under another driver

**Found by** the review of the fixes for drives.

**Symptom.** A second host scanned an ext4 drive through fuse2fs. The first host then had it at a new mount point, and its volume stayed `unavailable`.

**Cause.** `DriveLocator` took a root whose identity differs from the marker's for a backup, but drivers report different identities.

**Fix.** It also accepts the root that this device scanned last, unless the marker is a copy. The inode number of the marker's directory alone is no proof: new disks repeat it.

**Cost.** None measured. A host that changes both its own driver and the mount point still needs `volume add`, since it has nothing to tell the drive from a backup.

**Test.** `MountsTest.portableDriveIsFoundAfterAScanUnderAnotherDriver`.

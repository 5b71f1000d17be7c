# `volume restore` deleted the entries of an unplugged nested disk

**Found by** the independent test of the operator's tools.

**Symptom.** A disk inside a volume was unplugged, and its mount point went with it. After `volume remove` and `volume restore`, or a reinstallation, its files were recorded as deleted on every device.

**Cause.** Only the local baseline said that the directory was a mount point, and a removal deletes the baselines.

**Fix.** The directory has the replicated property `mount_point` (`MountPoints`). The first scan after an upgrade writes it, from the baseline if the disk is absent.
Keeping the baselines of a removed volume was rejected: it does not help a reinstalled, restored or salvaged device.

**Cost.** One record per nested mount, and one index lookup per scanned directory.

**Test.** `MountsTest.absentDiskStaysListedWithoutBaselines`; `formerMountPointCanBeDeleted` checks that the property is removed.

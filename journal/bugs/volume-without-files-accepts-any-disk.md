# A volume without recorded files accepted any disk

**Found by** the simulator's scenario `DISKS`, in 4 of its first 3,000 seeds.

**Symptom.** A drive is unplugged during its first scan. The empty mount point gets the volume's marker, the volume lists nothing, and the drive is `old_copy` when it returns.
Likewise, another disk at the path of a read-only volume whose files are all ignored was indexed and shared.

**Cause.** Until a scan has replicated a marker's position, `VolumeGuard` recognises a root by a sample of the recorded files. Every directory has half of an empty sample.

**Fix.** Without recorded files, the root must have the recorded identity. Only a read-only root without a stable identity, such as a network share, is still accepted.

**Cost.** An unmarked volume without files needs `volume accept` after its root has been replaced.

**A second case.** Two roots without birth times can have one identity, as all FAT roots do. `volume add` now replicates the first position of such a root, so its marker is required from the start:
`otherFatDiskDoesNotReplaceADriveDuringItsFirstScan`. This was not run on real processes.

**Still open.** A read-only volume of that kind without files accepts any such disk: `otherFatCardDoesNotReplaceAReadOnlyCardWithoutFiles`.

**Test.** `SwappedDiskTest.driveThatIsUnpluggedDuringItsFirstScanIsNotReplacedByTheMountPoint` and `otherDiskDoesNotReplaceAReadOnlyVolumeWithoutFiles`.

**Later.** The open case is fixed: see [Which disk is this?](../which-disk.md).

# `volume restore` listed a drive twice after another host had added it again

**Found by.** The independent test of volumes and annotations.

**How it showed.** One host removed a portable volume, and another added the drive. The restoration was accepted, and 5 files had 10 entries.

**Cause.** An addition made only the removals at overlapping paths of its own device final.

**Fix.** It also makes the removal final of the volume that the disk's marker names, if the marker was written to this root.

**Cost.** Roots on FAT have no unique identity, so adding a copy of a removed FAT drive makes the removal final too, as a clone does. The original keeps its marker, and can be restored on a device that has it attached.

**Test.** `VolumeManagerTest.driveThatAnotherHostAddedAgainCannotBeRestored` and `removedFatVolumeIsRestorableAfterItsCopyIsAdded`.

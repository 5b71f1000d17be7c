# `volume remove` left a portable volume listed

**Found by** the independent test of the operator's tools.

**Symptom.** On an earlier host of the drive the command printed "Removed", but the volume stayed and `volume restore` failed.

**Cause.** `AttachedVolumes` took every attachment of another host's volume for a second copy, and only detached it.

**Fix.** A portable volume is removed from any host. For a second copy of a fixed disk, the command says that it only detached that copy.

**Cost.** One more request in the command.

**Test.** `VolumeAdoptionTest.earlierHostRemovesAndRestoresAPortableVolume`.

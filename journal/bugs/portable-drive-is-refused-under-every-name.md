# A portable drive was refused under every name

**Found by.** The independent test of the fixes for copies.

**Symptom.** A host with a fixed volume `photos` could not add the portable drive `photos`. That name got "choose a different name", and any other "add it under that name".

**Cause.** A portable drive [must keep its name](copy-takes-over-portable-volume.md), and its adoption also required a name that is free on the host.

**Fix.** A portable volume that keeps its name is not checked. Its path does not depend on its host, so no clash arises in the tree.

**Cost.** Commands on that host need the ID or directory of either volume. Their error lists the IDs.

**Test.** `VolumeManagerTest.portableDriveIsAddedOnAHostThatHasAVolumeOfItsName`.

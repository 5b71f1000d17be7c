# A cloned disk took over the original volume

**Found by** the independent test of the operator's tools.

**Symptom.** A NAS added a block-level clone of the desktop's disk as "backup". The desktop's volume was renamed, moved to the NAS, and became `old_copy` on the desktop.

**Cause.** `VolumeRegistrar` adopted a directory under any name if its root had the recorded inode number and birth time, which a clone keeps.

**Fix.** An equal root decides only if the volume's host is this device, or was before a reinstallation.

**Cost.** A fixed disk that moves to another device needs its old volume name, or the retirement of its old host, to keep its IDs: nothing distinguishes it from a clone. `MultipleHostsTest.wipedDeviceAdoptsItsVolumes` changed both names; it now rejoins under the device's old name.

**Test.** `VolumeAdoptionTest.equalRootUnderAnotherNameOnAnotherDeviceIsANewVolume`.

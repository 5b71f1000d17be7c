# A reinstalled NAS adopted the volume that it had a backup of

**Found by** the independent test of the operator's tools.

**Symptom.** `rsync -a` had copied the desktop's marker into the NAS's volume. After a reinstallation the NAS adopted the desktop's volume, whose original became `old_copy`.

**Cause.** `VolumeRegistrar` read the marker before it compared the root with this device's own volumes.

**Fix.** A volume with the requested name, this root and this device's present or former name as its host comes first.

**Cost.** None known.

**Test.** `VolumeAdoptionTest.reinstalledDeviceAdoptsItsBackupDespiteACopiedMarker`.

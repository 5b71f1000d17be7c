# A reinstallation duplicated a read-only volume

**Found by** the independent test of the operator's tools.

**Symptom.** A rebuilt NAS added its read-only share from a new disk. Every file got a new ID and was listed twice.

**Cause.** A disk without a marker was adopted only if its host had this device's name, and the join had just renamed that host to `NAME-old`.

**Fix.** `VolumeRegistrar` also accepts the names that a join gives to the earlier member.

**Cost.** None known.

**Test.** `VolumeAdoptionTest.reinstalledDeviceAdoptsAReadOnlyVolumeOnANewDisk`.

# A join changed the path of a portable volume

**Found by** the independent test of the operator's tools.

**Symptom.** After `join --name Travel`, the volume `/Devices/travel` had a suffix on every device. `STRASSE` did the same to the device `Straße`.

**Cause.** A join compared its name only with those of the members, and with another case folding than the tree's.

**Fix.** `DeviceNames` uses the tree's folding, and refuses the name of a portable volume.

**Cost.** None. Names that are chosen on disconnected devices can still clash, and get suffixes.

**Test.** `EnrolmentTest.refusesNameThatWouldClashBelowDevices`.

# A retired device's bundle made its replacement an old copy

**Found by** the independent test of the operator's tools.

**Symptom.** A replacement adopted a lost laptop's volume from a backup. After `bundle import --from-retired`, its disk was `old_copy`.

**Cause.** `ScanPosition.findLatest` took the greatest generation of any device, and the lost one had scanned more often.

**Fix.** Retired devices' positions count only until an active host has one. Never counting them was rejected: an outdated backup would then drop the retired device's newer files without `volume accept`.

**Cost.** None known.

**Test.** `VolumeAdoptionTest.lateScansOfARetiredHostDoNotOutdateItsReplacement`.

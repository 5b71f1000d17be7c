# An offline `volume restore` listed files twice

**Found by** the independent test of the operator's tools.

**Symptom.** The host added a removed volume's directory again while an offline device restored the volume. Nothing scanned or served the restored one.

**Cause.** The restoration won the record by its timestamp, although the host had removed the volume for good.

**Fix.** A device whose final removal is still a leaf of an active volume's record repeats it.

**Cost.** Both volumes are listed for a second after the sync.

**Test.** `VolumeAdoptionTest.restorationThatMissedAnOverlappingAdditionIsUndone`.

# A restored device added its portable drive a second time

**Found by** the independent test of the operator's tools.

**Symptom.** After a restore to a state without the drive, `volume add` created a second volume with all files.

**Cause.** `VolumeRegistrar` took an unknown volume in a marker that this device had written for lost, although peers had it.

**Fix.** The command is refused until a peer has answered, unless the household has no other device. Its message, like the others, advises deleting only `.hometree/volume`: the directory also holds bundles.

**Cost.** A device without a network needs a complete bundle first.

**Test.** `RestoredAttachmentsTest.laterVolumeIsNotAddedAgainBeforeASync`.

# A retired device's adopted volume kept sharing annotations with its copies

**Found by** the independent test of volumes.

**Symptom.** After `device retire`, a new installation and `volume add`, hiding a backup hid the original.

**Cause.** `ProvisionalEdges` withdrew an edge only if the volume itself had been removed.

**Fix.** That condition is gone. A source that was never deleted and is unchanged since the match can only have been retired.

**Cost.** None measured.

**Test.** `RestoredVolumeTest.adoptingTheVolumeOfARetiredDeviceSeparatesItsFilesFromTheirCopies`.

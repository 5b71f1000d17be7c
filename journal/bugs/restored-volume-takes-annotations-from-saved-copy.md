# Restoring a volume took the annotations from a saved or moved file

**Found by** the review of [provisional edges](restored-volume-shares-annotations-with-copies.md), which caused it.

**Symptom.** While a volume was removed, a copy had the annotations of one of its files and was saved. After `volume restore`, only the old version had them, and its albums listed that one.
Likewise if the file had been moved off the removed disk and another had taken its name: only that other file kept them.

**Cause.** `ProvisionalEdges` compared the disk with the source's current record, which the scan had just updated, and did not look at the target.

**Fix.** Each half of a provisional edge holds the size and mtime that the other entry had at the match. The edge is withdrawn only if both are unchanged. No clock is involved. A directory must still have a file of its copy's sample.

**Cost.** After such a save the two files share their annotations until `detach`. A save that changes the copy's ID and keeps its size passes for a move, and that copy still loses them.

**Tests.** `RestoredVolumeTest.copyThatWasSavedKeepsTheTag`, `directoryThatLeftTheRemovedVolumeKeepsItsTagIfAnotherHasItsName` and `fileThatLeftTheRemovedVolumeKeepsItsTagIfAnotherHasItsName`.

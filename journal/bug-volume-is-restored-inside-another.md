# A removed volume could be restored inside another

**Found by.** The independent test of the fixes for copies.

**Symptom.** One host removed the portable volume of a drive's subdirectory and added the whole drive. `volume restore` then succeeded on the other host, and each file was listed twice.

**Cause.** A [surviving marker](bug-restored-volume-lists-drive-twice.md) undid every final removal, but adding a parent or a subdirectory replaces no marker.

**Fix.** The `retired` property has the value `marker_replaced` if that made the removal final, and only then does the marker count. Earlier versions read that value as final.

**Still open.** A host that never had the removed volume attached does not know its directory, and leaves it restorable, as in 0.2.0. `volume remove` ends the double listing, and nothing is lost.
No fix was tried. A search for the nested marker would also match a FAT backup or a clone, and end the restorability of the original with its annotations.

**Cost.** None.

**Test.** `VolumeManagerTest.volumeWhoseParentAnotherHostAddedCannotBeRestored`, and the expected failure `volumeWhoseParentANewHostAddedCannotBeRestored`.

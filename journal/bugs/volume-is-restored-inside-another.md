# A removed volume could be restored inside another

**Found by.** The independent test of the fixes for copies.

**Symptom.** One host removed the portable volume of a drive's subdirectory and added the whole drive. `volume restore` then succeeded on the other host, and each file was listed twice.

**Cause.** A [surviving marker](restored-volume-lists-drive-twice.md) undid every final removal, but adding a parent or a subdirectory replaces no marker.

**Fix.** The `retired` property has the value `marker_replaced` if that made the removal final, and only then does the marker count. Earlier versions read that value as final.

A host that never had the removed volume attached does not know its directory. `VolumeOverlaps` looks for its marker above the added directory, and below it at each suffix of a recorded root.
That also matches a FAT backup or a clone, so it records `marker_replaced`: a host whose drive has no active volume's marker at, above or below the root can still restore it.

**Cost.** After such a backup is added, the restoration needs the drive.

**Test.** `VolumeManagerTest`: the three tests `volumeWhose…CannotBeRestored`, and `removedFatVolumeIsRestorableAfterACopyOfItsParentIsAdded`.

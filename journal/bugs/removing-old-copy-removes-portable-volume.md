# Removing an old copy of a drive removed the current drive too

**Found by** the review of the store's and the backups' fixes.

**Symptom.** `volume remove` on the device that showed a portable volume as `old_copy` removed the volume from every tree, and `volume restore` attached the old copy again. 0.2.0 only detached the copy.

**Cause.** The fix that lets an earlier host remove a portable volume applied to every device that has it attached.

**Fix.** A device that is not the host and has a marked disk at the path only detaches that copy. Repeating the command removes the volume.

**Cost.** None.

**Test.** `VolumeAdoptionTest.removingAnOldCopyOfAPortableVolumeOnlyDetachesIt`.

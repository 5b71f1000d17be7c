# A read-only exFAT backup was never available

**Found by.** The independent review of the volume fixes.

**How it showed.** An exFAT volume was copied with its `.hometree` onto another exFAT disk, which was mounted read-only and added. It was `unavailable` at once, and after each restart despite `volume accept`. No release had this bug.

**Cause.** `VolumeGuard` refuses a disk to whose root another volume's marker was written. All FAT roots have one identity, so a copied marker passed for that.

**Fix.** Without a root identity, such a marker refuses only a disk on which it could be overwritten. The files decide otherwise.

**Cost.** A FAT original that is mounted read-only at its backup's path is scanned as the backup if their files agree.

**Test.** `SwappedDiskTest.readOnlyFatBackupWithMarkerOfItsSourceIsScanned`.

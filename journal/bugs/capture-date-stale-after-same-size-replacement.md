# A photo saved by rename kept its date and thumbnail

**Found by.** The independent test of everyday use.

**Symptom.** After `exiftool -P`, which keeps the size and mtime, the capture date and the thumbnail stayed those of the old photo.

**Cause.** `EntryRecorder` took every new inode with the same size and mtime for a copy. The renewal at the first read requested no date.

**Fix.** A new unique inode in a directory that was not itself copied is a save, and gets a new content version. A renewal requests the date too.

**Cost.** Restoring single files over identical ones gives them new versions.

**Test.** `UnverifiedCopyTest.saveByRenameWithSameSizeAndMtimeGetsNewVersion`.

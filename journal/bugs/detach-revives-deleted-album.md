# `detach` revived a deleted album

**Found by** the independent test of disks and annotations.

**Symptom.** `detach --keep-rest both` brought back an album that linked the file.

**Cause.** The copied link was a revision that the deletion had not seen.

**Fix.** As for [a resolution](resolving-conflict-revives-deleted-folder.md).

**Cost.** None measured.

**Test.** `ConcurrentFoldersTest.detachingCopiesALinkWithoutRevivingItsAlbum`.

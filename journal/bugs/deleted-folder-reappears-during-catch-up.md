# A deleted folder returned during a catch-up

**Found by** the independent test of the core.

**Symptom.** A phone listed an album, its deletion, the album again, and its deletion.

**Cause.** The deletion's vector omitted removed links, so a link that arrived before its removal looked concurrent.

**Fix.** See [the marker](dismissing-missing-file-deletes-album.md). It follows each link in the same stream and is never removed, and the vector covers it.

**Cost.** None measured.

**Test.** `ConcurrentFoldersTest.linkThatADeletionHadSeenDoesNotKeepTheAlbumBeforeItsRemovalArrives`.

# Two deletions removed an album that neither had covered

**Found by** the independent test of the core.

**Symptom.** A new album vanished when another device moved its parent into a folder that both deleted.

**Cause.** A vector also covers earlier changes outside its subtree, and the two vectors were joined.

**Fix.** A deletion reaches into a subfolder only if it had seen that subfolder in its present parent.

**Cost.** None measured.

**Test.** `ConcurrentFoldersTest.concurrentDeletionsKeepAnAlbumThatNeitherHadInItsSubtree`.

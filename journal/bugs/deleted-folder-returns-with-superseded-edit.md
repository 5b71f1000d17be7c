# A deleted folder returned with a superseded edit

**Found by** the independent test of the core.

**Symptom.** A device that caught up listed an album, its deletion, the album again, and its deletion. Two devices had linked into it one after the other, changed its rule or renamed a subfolder, or a subfolder had been moved out.

**Cause.** A deletion's vector has only the current revisions in its subtree. An earlier revision that arrived after the deletion, and before its successor, looked concurrent.

**Fix.** The batch that writes `deleted_edits` depends on [the current revisions of the subtree and of the folders that have left it](folder-deletion-waits-for-unrelated-backlog.md).

**Rejected.** Adding the history to the vector: it is bounded, and omits subfolders that have left.

**Cost.** A peer applies a folder's deletion or restore, and that device's later changes, only after those revisions and the earlier changes of their writers.

**Test.** `MergedFoldersTest.deletedAlbumDoesNotReturnWithASupersededChange`.

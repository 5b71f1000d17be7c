# A rule change reverted a concurrent rename

**Found by** the independent test of the core.

**Symptom.** In a folder that had survived a deletion, a new rule conflicted with a rename and could win.

**Cause.** Cancelling the deletion wrote the folder's location again.

**Fix.** See [the marker](dismissing-missing-file-deletes-album.md). It is a field of its own.

**Cost.** None measured.

**Test.** `ConcurrentFoldersTest.ruleChangeOfASurvivorDoesNotConflictWithARename`.

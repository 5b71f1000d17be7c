# An undone deletion extended a concurrent one

**Found by** the independent test of the core.

**Symptom.** One device linked, deleted and restored; another deleted concurrently. The album vanished with the unseen link.

**Cause.** The undone deletion's vector stayed, and was joined with the other.

**Fix.** Restoring clears the vector.

**Cost.** None measured.

**Test.** `ConcurrentFoldersTest.undoneDeletionDoesNotExtendAConcurrentOne`.

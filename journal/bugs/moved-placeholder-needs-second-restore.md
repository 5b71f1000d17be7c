# A placeholder that left a deleted ancestor needs a second restore

**Found by** the author of [the fix for a placeholder's rename](placeholder-rename-counts-as-deletion.md).

**Symptom.** `/Photos` is deleted, and `/Photos/Trip` is shown for a concurrent subfolder. After a move to `/Italy`, restoring `/Photos` does not return its links. It is listed as deleted, and its own restore returns them all.

**Cause.** Outside the ancestor it stays deleted only through a deletion of its own, which does not name that ancestor.

**Fix.** A restore also restores each placeholder that has the same vector, and whose last revision before its moves is live and below a returning folder.
Equal vectors alone do not identify the ancestor, because separate deletions of a folder and its parent can share one.

**Cost.** A restore reads the history of each deleted folder. That history has 32 revisions, so a placeholder that was moved more often needs its own restore.

**Test.** `MergedFoldersTest.placeholderThatLeftADeletedAncestorIsRestoredWithIt`, and the two tests of a placeholder that is `NotRestoredWithItsFormerAncestor`.

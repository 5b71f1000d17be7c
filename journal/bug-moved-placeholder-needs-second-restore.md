# A placeholder that left a deleted ancestor needs a second restore (open)

**Found by** the author of [the fix for a placeholder's rename](bug-placeholder-rename-counts-as-deletion.md).

**Symptom.** `/Photos` is deleted, and `/Photos/Trip` is shown for a concurrent subfolder. After a move to `/Italy`, restoring `/Photos` does not return its links. It is listed as deleted, and its own restore returns them all.

**Cause.** Outside the ancestor it stays deleted only through a deletion of its own, which does not name that ancestor.

**Not fixed.** No fix was implemented. Equal vectors do not identify the ancestor, because separate deletions of a folder and its parent can share one. A fix needs a new stored property.

**Test.** `MergedFoldersTest.placeholderThatLeftADeletedAncestorIsRestoredWithIt`, as an expected failure.

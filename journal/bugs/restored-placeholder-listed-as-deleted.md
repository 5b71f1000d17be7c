# A restored and renamed folder was listed as deleted by itself

**Found by** the review of [the fix for a placeholder's rename](placeholder-rename-counts-as-deletion.md).

**Symptom.** A placeholder was restored on one device and renamed on another. Once its parent was deleted, it had its own entry among the deleted folders, with the device and time of the rename.

**Cause.** Its live revision has a deleted body, and four readers tested only that flag.

**Fix.** They ask `PlaceholderMoves`.

**Cost.** None measured.

**Test.** `MergedFoldersTest.restoredAndRenamedPlaceholderIsDeletedOnlyWithItsParent`.

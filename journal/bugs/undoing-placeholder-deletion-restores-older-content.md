# Undoing the deletion of a placeholder restored older content

**Found by** a review of the folder fixes.

**Symptom.** A deleted album was shown above a subfolder that another device had added. Deleting it and undoing that brought back its old links and subfolders.

**Cause.** Both deletions are revisions of one record, and a restore made that record live.

**Fix.** The second deletion stores the first one's vector in `placeholder_edits`. A restore returns to it, and a second restore brings back the album.

**Rejected.** Moving the subfolders to a new record and deleting that: each move would conflict with a concurrent rename.

**Cost.** One property per such deletion. A placeholder below the deleted album stays deleted when the album is restored, as after its move, and is restorable separately.

**Test.** `FolderDeletionTest.undoingTheDeletionOfAPlaceholderRestoresNoOlderContent`.

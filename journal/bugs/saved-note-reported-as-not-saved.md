# The page said "Note not saved" for a saved note

**Found by.** The independent test of WebDAV, media and limits, as a lead.

**How it showed.** A directory was replaced while a note was being saved.

**Cause.** The page reloads the details after an edit, and took a `not_found` of that reload for a failure of the edit.

**Fix.** That error no longer fails a saved edit.

**Cost.** None.

**Test.** `ConcurrentChangesIT.aNoteIsReportedAsSavedIfItsFileIsDeletedBeforeTheReload`.

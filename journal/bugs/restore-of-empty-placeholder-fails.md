# Restoring a listed folder failed with `not_found`

**Found by** the independent test of the core.

**Symptom.** A placeholder was deleted while another device moved its subfolder out. The first restore wrote a change and returned 404.

**Cause.** Undoing that deletion returns to a placeholder, which is not shown without a live subfolder.

**Fix.** If the folder is still not shown, the restore undoes its earlier deletion too.

**Cost.** A second commit in that case.

**Test.** `MergedFoldersTest.deletedPlaceholderIsRestorableAfterItsSubfolderHasLeft`.

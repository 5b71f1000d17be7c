# The page could not remove a tag of a moved file that has a backup

**Found by** the independent test of the page.

**Symptom.** In virtual folders and searches, "Remove tag" always failed with `edit_conflict` if two existing copies shared their annotations.

**Cause.** The page sends one edit per annotated copy. `AttributeWriter` compared the second edit's base with the first edit's result.

**Fix.** A request's bases are all checked before its first write.

**Cost.** An edit with a base reads its component twice.

**Test.** `TreeEditorTest.editsOfOneRequestDoNotConflictWithEachOther`.

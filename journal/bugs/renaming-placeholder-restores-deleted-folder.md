# Editing a placeholder restored the deleted folder

**Found by** the independent test of the core.

**Symptom.** Renaming a deleted folder that was shown above a live subfolder, or linking into it, brought back its rule, links and subfolders.

**Cause.** Both wrote a live revision of the folder.

**Fix.** A move keeps the record deleted. A link, rule or grouping goes to a new record with the same name.

**Cost.** The folder then has a new ID.

**Test.** `ConcurrentFoldersTest.editsOfAPlaceholderRestoreNothing`.

# A move stored the spelling of its request

**Found by** the independent test of the core.

**Symptom.** Moving `/trip` into another folder renamed `Trip`. A move by a suffixed name, after the clash had ended, stored the suffix.

**Cause.** The name came from the request's path, and only the listed suffix was recognized.

**Fix.** `into` uses the folder's own name, and a move drops any suffix that resolves to the folder.

**Cost.** None measured.

**Test.** `RequestSpellingTest.moveIntoAFolderKeepsTheStoredName` and `MergedFoldersTest.moveDropsTheSuffixOfAClashThatHasEnded`.

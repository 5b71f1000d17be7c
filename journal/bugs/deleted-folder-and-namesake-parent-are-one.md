# A deleted folder and its parent of the same name were restored as one

**Found by** the independent test of the core.

**Symptom.** `/Tax` and `/Tax/Tax` were deleted concurrently. One was listed, and restoring it returned both.

**Cause.** Records with one name and one vector counted as a merged folder.

**Fix.** They must also have one depth.

**Cost.** None measured.

**Test.** `MergedFoldersTest.subfolderWithTheNameOfItsParentIsRestoredSeparately`.

# A resolution split a merged album

**Found by** the independent test of the core.

**Symptom.** Keeping the losing name gave two albums with a part of the links each.

**Cause.** Each merged record had a conflict of its own.

**Fix.** `MergedConflicts` lists conflicts between the same values once, and a resolution writes them all.

**Cost.** None measured.

**Test.** `ConcurrentFoldersTest.oneResolutionRenamesAllMergedRecords`.

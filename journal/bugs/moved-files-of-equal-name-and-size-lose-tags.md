# The 17th moved file of one name and size lost its tag

**Found by** the independent test of scale and limits.

**Symptom.** Of 20 moved files with equal names and sizes, 16 kept their tags.

**Cause.** `ContentMatcher` kept 16 sources per name before it compared mtimes and digests.

**Fix.** It compares all, and limits only the sources that match one candidate.

**Cost.** Each candidate is compared in memory with every source of its name and size. Of over 16 indistinguishable duplicates, the others are still listed as missing.

**Test.** `ContraryEvidenceTest.manyMovedFilesOfOneNameAndSizeKeepTheirOwnTags`.

# A large group of copies grew the index

**Found by** the independent test of the design.

**Symptom.** 400 deletions among 20,000 identical files added 96 MB.

**Cause.** Each change appends a link for every member to a log that only a compaction drops.

**Fix.** The excess of that log counts towards a compaction.

**Cost.** None measured.

**Test.** `HeapBoundsTest.regroupedCopiesCountAsGarbage`.

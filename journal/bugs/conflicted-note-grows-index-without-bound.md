# A conflicted note grew the index without bound

**Found by** the independent test of the core.

**Symptom.** 1,000 saves of one note took 421 MB.

**Cause.** Each edit of a record with losers writes its history again, and compaction counted rows, whatever their size.

**Fix.** Those bytes count towards a compaction.

**Cost.** The count starts at 0 with each start from an image.

**Test.** `HeapBoundsTest.repeatedHistoriesCountAsGarbage`.

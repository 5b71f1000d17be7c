# Large listings expired each other's cursors

**Found by** reading.

**Symptom.** At 256 MB the cursors of `missing` or `conflicts` have about 1 MB. A listing of 300,000 entries takes more, so its next page expired every other cursor.

**Cause.** The store dropped whole cursors, although their rows can be computed again from the snapshot.

**Fix.** It first drops the rows of the other cursors.

**Cost.** Such listings compute their rows again after a garbage collection.

**Test.** `HeapBoundsTest.concurrentListingsBeyondTheBudgetKeepTheirCursors`.

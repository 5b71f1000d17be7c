# Conflicted notes delayed convergence

**Found by** the independent test of limits.

**Symptom.** 36,000 changes of 60 long notes, each with a concurrent edit, took over a minute to apply and wrote several GB to `index/`.

**Cause.** Each change of a record with a loser decoded and appended its whole history: 0.5 MB for a note of 16 KB.

**Fix.** Such a row holds only the leaves, and its history is in the rows that it replaces. After as many of these rows as the history has revisions, one repeats it, which bounds a read. [The cost of one entry](../cost-of-one-entry.md) has the figures.

**Cost.** The index image has version 6, so that of an earlier build is rebuilt. Reading such a history decodes up to three times as many revisions.

**Test.** `ConflictedHistoryTest`, for the script `conflicted_notes_delay_convergence`. `HeapBoundsTest.repeatedHistoriesCountAsGarbage` needs 750 revisions instead of 50 for the same garbage.

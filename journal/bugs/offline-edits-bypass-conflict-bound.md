# Offline edits bypassed the bound on losers

**Found by** the independent test of the core.

**Symptom.** One note gathered 529 losers, and no checkpoint could be written.

**Cause.** `Transaction.selectParents` had a separate branch for edits with a base.

**Fix.** Both kinds of edit share one loop and [its refusal](unresolved-losers-expire.md). The phone keeps the refused text.

**Cost.** None measured.

**Test.** `ConcurrentFoldersTest.editsWithAnOldBaseAreBoundedToo`.

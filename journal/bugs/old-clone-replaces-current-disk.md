# An old clone of a disk replaced the current disk

**Found by.** The review of the fixes for copies.

**How it showed.** A block-level clone from before a deletion was scanned. The deleted file returned, and the current disk became `old_copy`.

**Cause.** The clone has the recorded root and every recorded entry, which passed for a [restored marker](restored-marker-makes-disk-an-old-copy.md).

**Fix.** The marker holds the identity of its own file. It counts as restored only if that differs, which it does not in a clone.

**Cost.** A restored marker that an earlier build wrote needs `volume accept`.

**Test.** `OldCopyTest.cloneFromBeforeADeletionIsAnOldCopy`.

# A directory that moved during a scan was taken for a clone

**Found by.** `AmbiguousIdentityTest.idsFollowInodesThroughFastSwaps`, which failed in 2 of 274 repeated runs on a loaded machine.

**Symptom.** After fast swaps of directories, a file in one of them had a new ID. A trace showed a new record for the file of a directory that had been deleted and revived.

**Cause.** A listing showed a directory at one path, and it was at its recorded path when that was checked. `MoveDetector` took the first for a snapshot, and matched no move below that path for the rest of the pass.
The deterministic test proves this defect. That the rare failure has the same cause is inferred from the trace.

**Fix.** A path is a clone only if its entry is unchanged after that check.

**Cost.** One status for each clone.

**Test.** `AmbiguousIdentityTest.directoryThatReturnsAfterAListingIsNoClone`.

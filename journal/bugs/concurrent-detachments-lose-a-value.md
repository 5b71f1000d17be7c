# Two concurrent detachments lost a value that each kept

**Found by** the simulator, once A1 no longer accepted an equal tag on an unrelated file: `FILES` seed 308.

**Symptom.** Two connected IDs both hold a tag. One device detaches them and keeps the tag on the entry, while another keeps it on the others. After the sync neither side has it.

**Cause.** A side that already held a value got no new revision. Each detachment therefore relied on the leaf that the other one dropped.

**Fix.** `Detachment` writes a kept value again if another part drops it. Both sides then keep it.

**Cost.** One more revision for each such value.

**Test.** `ConcurrentFoldersTest.concurrentDetachmentsToOppositeSidesKeepATagThatBothSidesHeld`.

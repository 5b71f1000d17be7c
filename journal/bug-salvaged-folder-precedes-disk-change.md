# A salvaged folder precedes an earlier disk change (open)

**Found by** [a lead](leads.md) from reading the code.

**Symptom.** After damage to an unsynced batch in both copies of the store, a peer shows a later folder without a file that was recorded before it, until that volume is scanned.

**Cause.** A salvage leaves disk entries to the scanner.

**Not fixed.** An attempt salvaged disk entries like any other edit. That passed this test, but failed `noteOfAFileThatWasRecordedAfterTheDamageIsListedAsMissing` and `matchedSubstituteHasNoConflictWithTheDamagedParentOfItsNote`.
It also cannot copy an entry that is in the damaged batch, or whose parent is, and its copy has a new ID beside the original that an absent peer may hold.
Waiting for the scan would keep saved edits on one damaged device for as long as a drive is away.

**Test.** `SalvageTest.salvagedFolderDoesNotPrecedeAnEarlierDiskChange`, as an expected failure.

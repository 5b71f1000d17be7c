# A salvaged folder precedes an earlier disk change (open)

**Found by** [a lead](leads.md) from reading the code.

**Symptom.** After damage to an unsynced batch in both copies of the store, a peer shows a later folder without a file that was recorded before it, until that volume is scanned.

**Cause.** A salvage leaves disk entries to the scanner.

**Not fixed.** An attempt salvaged disk entries like any other edit. That passed this test, but failed `noteOfAFileThatWasRecordedAfterTheDamageIsListedAsMissing` and `matchedSubstituteHasNoConflictWithTheDamagedParentOfItsNote`.
It also cannot copy an entry that is in the damaged batch, or whose parent is, and its copy has a new ID beside the original that an absent peer may hold.
Waiting for the scan would keep saved edits on one damaged device for as long as a drive is away.

**Test.** `SalvageTest.salvagedFolderDoesNotPrecedeAnEarlierDiskChange`, as an expected failure.

**No fix can exist if the disk change is in the destroyed batch.** Take two histories in which that batch recorded different files on a drive that has since been lost, and no peer has received it.
The stores are equal afterwards, so no program shows the right file in both. It could only withhold every later edit for good, and those were confirmed as saved. So they show without it
(`SalvageTest.salvagedFolderShowsWithoutTheDiskChangeInTheDestroyedBatch`). More generally, once a device's own batch is destroyed, no state with one of its later edits is a prefix of its changes.
The expected failure is not covered by this: its disk change is in an intact batch, and could be shown.

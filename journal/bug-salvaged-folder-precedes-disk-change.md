# A salvaged folder precedes an earlier disk change (open)

**Found by** [a lead](leads.md) from reading the code.

**Symptom.** After damage to an unsynced batch in both copies of the store, a peer shows a later folder without a file that was recorded before it, until that volume is scanned.

**Cause.** A salvage leaves disk entries to the scanner.

**Not fixed.** No fix was implemented. A copied disk entry may need a parent from the damaged batch. Waiting for the scan would keep saved edits on one damaged device for as long as a drive is away.

**Test.** `SalvageTest.salvagedFolderDoesNotPrecedeAnEarlierDiskChange`, as an expected failure.

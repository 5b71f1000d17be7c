# A salvage hid the intact annotations of files that were scanned after the damage

**Found by** the developer of the mirrored store, by reading the code.

**Symptom.** One batch was damaged in both copies of the store. An intact, later note on a file that was first scanned after that batch never returned.

**Cause.** The scanner recorded the file again under a new ID, and `Salvager` deferred the note until the old ID arrived, which no peer had.

**Fix.** For an entry of the device's own orphaned streams, `Salvager` creates a deleted substitute and copies the annotations and the anchor to it. It is then an ordinary missing file, which the scanner matches by its anchor.

**Rejected.** Looking up the new ID by path in `Salvager`: it would have to wait for the scan, and repeat the scanner's matching.

**Cost.** If an absent peer holds the original annotation after all, it arrives as a second value: a conflict if the copy was edited meanwhile.

**Test.** `SalvageTest.noteOfAFileThatWasRecordedAfterTheDamageIsListedAsMissing`, and `cases/store/damage_to_both_copies_loses_intact_note.py`.

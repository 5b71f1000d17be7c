# A move lost the history of a cleared note

**Found by** the independent test of the core.

**Symptom.** After a move to another volume, `history` no longer had a note that had been cleared.

**Cause.** `MatchRound` examined only components with a value.

**Fix.** A component with only removals is matched too, by inode or content, to an entry that did not coexist with it and loses no value.

**Cost.** Dismissed files stay sources. The owner does not hash such a file again, so after a save it is followed only by its inode, or its name, size and mtime.

**Test.** `ContraryEvidenceTest.historyOfClearedNoteFollowsAMove`.

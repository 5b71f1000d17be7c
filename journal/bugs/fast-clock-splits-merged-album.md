# A fast clock split a merged album

**Found by** the independent test of the core.

**Symptom.** A device whose clock was an hour ahead had created one record of an album. Two other devices renamed it concurrently, and each name then had half of the links.

**Cause.** Each record's revision got its own timestamp, so the records had different winners.

**Fix.** `Transaction.runWithCommonTimestamp` gives one timestamp to the revisions of one field of a merged folder.

**Cost.** None measured.

**Test.** `MergedFoldersTest.recordFromAFastClockHasTheWinnerOfItsAlbum`.

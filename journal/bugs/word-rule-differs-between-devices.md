# A word matched different files on two devices

**Found by** the independent test of the core.

**Symptom.** The rule `"(1)"` listed the files in `Day 1` only on a device that had listed it before.

**Cause.** Only the full scan required the text as a substring of a directory's name.

**Fix.** The test that both paths share requires it.

**Cost.** None measured.

**Test.** `SearchTest.wordWithSeparatorsMatchesAlikeInAnUpdatedListing`.

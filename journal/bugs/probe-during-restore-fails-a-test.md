# A probe between the steps of a restore failed a test

**Found by** repeated runs of the scan tests with a shorter probe interval.

**Symptom.** `OldCopyTest.restoredBackupThatSetsAFileBackIsScanned` did not see `old_copy`.

**Cause.** The test restored the marker before the file. A probe in between found every entry unchanged, and replaced the marker, as documented.

**Fix.** The test was wrong. It now restores the marker last, as does `diskThatWasRolledBackIsAnOldCopyUntilItsFilesReturn`. Their assertions are the same.

**Cost.** None in the product.

**Test.** The same tests.

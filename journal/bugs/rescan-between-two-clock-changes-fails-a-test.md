# A rescan between two clock changes failed a test

**Found by** repeated runs of the scan tests with random delays and a shorter probe interval.

**Symptom.** `ArrivalEvidenceTest.renamedDirectoryWithBackupIsFollowedAtAnyClockSkew` lacked a tag.

**Cause.** The test set the scanner's clock back before the replica's. A probe in between started a rescan, whose records were 10 days in the future. A real device has one clock.

**Fix.** The test was wrong. It now changes the scanner's clock second. Its assertion is the same.

**Cost.** None in the product.

**Test.** The same test.

# An early round of matching blocked a test of a restore

**Found by** repeated runs of the scan tests with random delays.

**Symptom.** `RestoredInodeTest` timed out.

**Cause.** The test holds the scan until a round has recorded an inode. If the only round ran before the scanner had loaded its baselines, it knew no inode. The next round follows the scan, which the test held.

**Fix.** The test was wrong. It now delivers the peer's changes once the scanner has loaded its baselines. Its assertion is the same.

**Cost.** None in the product.

**Test.** The same test.

# The pin of a large file never completed

**Found by** the independent test of the mount.

**Symptom.** While other files changed once a minute, a pin stopped at the bytes that its disk can read in 60 s.

**Cause.** A newer plan cancels a download after 60 s, and each attempt verified the cached chunks from position 0.

**Fix.** The cache entry remembers the verified position until its state changes, and an attempt continues there or at the first absent chunk.

**Cost.** None. After a restart the chunks are verified once more.

**Test.** `PinResumptionTest.downloadThatIsCancelledAfterEachRunCompletes`.

# A truncated pinned file stayed ready

**Found by** the independent test of clients and connectors.

**Symptom.** The pin was ready, and `get` failed.

**Cause.** Chunks were counted by their checksums, whatever the file's length, and the length check omitted the checksums.

**Fix.** A complete entry that is too short is emptied. A first attempt kept its intact chunks, but `ContentCacheTest` requires a miss.

**Cost.** The whole file is fetched again.

**Test.** `PinRetentionTest.truncatedCacheFileIsNotReadyUntilItIsFetchedAgain`.

# A torn cache file is reported as cached

**Found by** an independent test, as a lead.

**Symptom.** After a power loss, `availability` is `cached` for a file that an offline read then refuses. No wrong byte is served, and pins are not affected.

**Cause.** An unpinned entry is renamed to `.complete` without a sync, and its checksums are verified only by a read.

**Status.** Open; no fix was tried. A sync before the rename would delay the last chunk of each read. A sync in the background also needs the unsynced entries to be verified at the next start.

**Test.** `PinResumptionTest.tornCacheFileIsNotReportedAsCached`, an expected failure.

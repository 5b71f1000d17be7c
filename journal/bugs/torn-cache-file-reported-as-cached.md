# A torn cache file is reported as cached

**Found by** an independent test, as a lead.

**Symptom.** After a power loss, `availability` is `cached` for a file that an offline read then refuses. No wrong byte is served, and pins are not affected.

**Cause.** An unpinned entry is renamed to `.complete` without a sync, and its checksums are verified only by a read.

**Fix.** An entry stays `.partial` until a background job has synced it, a second after it is complete. A start verifies the complete entries that are not synced, and the job those with chunks of an earlier process. A sync before the last chunk of each read would delay that read.

**Cost.** One background `fdatasync` per cached file or thumbnail. A start reads the files that were completed just before the stop.

**Tests.** `PinResumptionTest.tornCacheFileIsNotReportedAsCached` and `ContentCacheTest.tornEntryThatIsCompletedAfterARestartIsVerifiedBeforeItsSync`.

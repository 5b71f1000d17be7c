# Reading renamed files was quadratic in their directory

**Found by** the independent test of limits.

**Symptom.** In a directory of 200,000 files, each first read of a renamed file took 140 to 300 ms. By the code, so did each notified save and each upload there.

**Cause.** Looking up one name built a hash table of all records in the directory.

**Fix.** `KnownEntries.ofNames` loads only the requested names, through `ChildLookup`. [The cost of one entry](../cost-of-one-entry.md) has the figures.

**Cost.** 8 bytes for each entry of a large directory, in a bounded cache. In a directory of 512 entries or more, examining one name no longer merges a fork's duplicates of other names; the fork's full pass does.

**Test.** `DirectorySizeCostTest.readOfRenamedFileCostsTheSameInLargeDirectory`, for the script `reading_renamed_files_is_quadratic`; `ChildLookupTest`.

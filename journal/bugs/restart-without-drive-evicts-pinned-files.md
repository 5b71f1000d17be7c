# A start without a drive evicted its pinned files

**Found by** the independent test of clients and connectors.

**Symptom.** The pinned copies of an external drive were deleted at the next start.

**Cause.** A volume counts as local before its first check, and its empty mount point is on the state directory's disk, whose files need no copy.

**Fix.** A mount counts as the state directory's disk only if a listed file is found on it, and an existing copy always stays in the plan.

**Cost.** One `stat` per mount and plan, or per file of an absent disk.

**Test.** `PinRetentionTest.emptyMountPointNeitherReleasesACopyNorReplacesOne`.

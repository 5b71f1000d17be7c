# An unplugged disk evicted its pin

**Found by** the independent test of the operator's tools.

**Symptom.** The files were unreadable, and for a nested disk `pin` still printed "ready".

**Cause.** The empty mount point was taken for the files' disk.

**Fix.** A mount counts as the state directory's disk only if a listed file is found on it, and an existing copy always stays in the plan.

**Cost.** One `stat` per mount and plan.

**Test.** `PinRetentionTest.emptyMountPointNeitherReleasesACopyNorReplacesOne`.

# An absent nested disk evicted its pinned files

**Found by** the independent test of clients and connectors.

**Symptom.** After the unmount, any change released the copies under a ready pin.

**Cause.** The volume stays local, and the empty mount point was taken for the files' disk.

**Fix.** A mount counts as the state directory's disk only if a listed file is found on it, and an existing copy always stays in the plan.

**Cost.** One `stat` per mount and plan.

**Test.** `PinRetentionTest.emptyMountPointNeitherReleasesACopyNorReplacesOne`.

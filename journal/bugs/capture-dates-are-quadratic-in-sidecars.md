# Capture dates were quadratic in the sidecars of a directory

**Found by** the independent test of limits.

**Symptom.** 120,000 photos with sidecars in one directory were not dated within 60 s.

**Cause.** Each job of 256 files computed the sidecar names of every photo in the directory.

**Fix.** `ChildLookup` finds the photos of a sidecar, and whether a directory has sidecars. [The cost of one entry](../cost-of-one-entry.md) has the figures.

**Cost.** About 24 bytes for each photo of a large directory, twice that once they are dated, in a bounded cache.

**Test.** `DirectorySizeCostTest.newSidecarCostsTheSameInLargeDirectory`, for the script `capture_dates_are_quadratic_in_sidecars`; `ChildLookupTest`.

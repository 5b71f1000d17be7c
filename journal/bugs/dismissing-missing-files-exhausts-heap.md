# Dismissing missing files exhausted the heap

**Found by** the independent test of the core.

**Symptom.** One request for 10,000 files with 80 tags each ended a device with 256 MB.

**Cause.** The request limited its IDs, but not its changes.

**Fix.** It has the limit of other edits, and gets `limit_exceeded`.

**Cost.** None measured.

**Test.** `HeapBoundsTest.dismissalOfTooManyAnnotationsIsRefused`.

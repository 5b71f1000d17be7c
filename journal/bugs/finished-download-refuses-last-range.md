# A finished download refused the last range of every later version

**Found by.** The independent test of the fixes for copies.

**Symptom.** rclone had downloaded 30 files, which then changed. An hour later, a parallel `rclone copy` failed for 3 of them in all three attempts, and `rclone cat --tail` got 409 each time. 0.4.0 served both.

**Cause.** The [guard for finished downloads](repeated-resume-mixes-two-versions.md) took every range that ends at the last byte for a resumption. The last part of a parallel download and a suffix are such ranges. When that part arrived first, rclone cancelled the one from byte 0, which would have ended the refusal.

**Fix.** Only an open-ended range, which curl and wget send, resumes a finished download. A bounded range after one is refused once within 10 minutes, as in 0.4.0.

**Test.** `AbortedTransfersTest.lastPartOfAParallelDownloadIsNoResumptionOfAFinishedOne`.

# After the clock was set back, a swapped file got the annotations of an earlier ID

**Found by** the simulator: `FILES` seed 70034344 on `2cb5c1a2`.

**Symptom.** The clock was set back, and a directory was replaced by its copy. A file in it was then swapped with another, which got its note too.

**Cause.** `PathMatcher` refuses a path that a successor has held since the deletion. It compared timestamps, and the deletion kept its record's later one.

**Fix.** Within one stream, the order of the revisions counts too.

**Cost.** None measured.

**Test.** `SparseEvidenceTest.swapAfterTheClockWasSetBackPassesNothingFromAnEarlierId`.

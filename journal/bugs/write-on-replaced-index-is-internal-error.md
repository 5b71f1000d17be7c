# A write on a damaged index failed as an internal error

**Found by.** The simulator: `RECORDS` seed 90038085 on `5ebc067d`.

**How it showed.** A write failed with a `NullPointerException` instead of `damaged_data`.

**Cause.** The API diagnoses an unexpected exception on the current index, but the same commit had already rebuilt it.

**Fix.** A commit that replaces the index diagnoses its failed writes on the old one.

**Cost.** One more pass over the old index in that case.

**Test.** `IndexDamageTest.aFailedWriteIsDiagnosedIfItsCommitReplacesTheIndex`.

# A damaged index caused internal errors

**Found by** the simulator, once a damaged index excused only `damaged_data`: `FILES` seeds 32 and 200.

**Symptom.** After a bit of a row number or an offset flipped, a listing threw `IndexOutOfBoundsException`. The client got `internal_error`, and again at each attempt until the next scrub, up to 120 s later.

**Cause.** Only background jobs verified the pages after an unexpected exception.

**Fix.** `Dispatcher` uses the same diagnosis, `RecordTable.diagnoseFailure`. The request gets `damaged_data`, and the rebuild starts at once.

**Cost.** A request that fails with an internal error first reads the whole index.

**Test.** `IndexDamageTest.anUnexpectedExceptionIsReportedAsDamageOnlyIfAPageIsDamaged`. The simulator calls the diagnosis itself, so no test covers the call in `Dispatcher`.

# Concurrent searches exhausted the heap

**Found by** the independent test of scale and limits.

**Symptom.** 100 clients ended a device with 256 MB and 2 million files.

**Cause.** Nothing bounded the number of rules that were evaluated at once.

**Fix.** Four full scans run at a time, and the others wait in order.

**Cost.** None measured.

The original script shows the bug only in some runs: it passed once on the unfixed code too.

**Test.** `RuleEvaluatorTest.fullScansBeyondTheLimitWait`.

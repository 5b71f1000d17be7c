# Resolving one conflict listed all of them

**Found by** the author of the memory sweep, by reading.

**Symptom.** `conflicts resolve` took as long as `conflicts`, and the device then merged every conflict once more.

**Cause.** Neither side could look a conflict up by a revision.

**Fix.** `GET /v1/conflicts` takes `revision`. The device compares the leaves of the conflicted rows, and merges only the annotations of the entry that has it. That scan is still linear. [The cost of one entry](../cost-of-one-entry.md) has the figures.

**Test.** `RequestCostTest.conflictOfOneRevisionIsFoundWithoutMergingTheOthers`.

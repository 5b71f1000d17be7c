# A pin of all photos took 35 s to be refused

**Found by** the [memory sweep](../bounded-memory.md), on a device with 512 MB.

**Symptom.** The refusal took 35 s. Of 64 such requests, those whose clients had left still ran one after another.

**Cause.** The plan listed files by name until it reached its limit, which reads the index at random, and the page cache was too small for that.

**Fix.** The files of other devices are first counted in the order of their rows. A request that has waited for over a second is dropped if its client has left. [The cost of one entry](../cost-of-one-entry.md) has the figures.

**Test.** `fileCountStopsAtItsLimit` and `fileCountEqualsTheDistinctListedFiles` in `RequestCostTest`; `PinTest.requestWhoseClientHasLeftIsDropped`.

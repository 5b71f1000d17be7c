# Clock skew gave a new file the annotations of one that had moved away

**Found by** the simulator: `FILES` seed 130049021 on `da2e4a3d` and `6b702648`.

**Symptom.** A file moved to a device whose clock was 19 minutes ahead. An unrelated file took its path 25 s later, and shared its annotations.

**Cause.** A path matches only if the content has not moved elsewhere. A member with a future timestamp never counted as the target of a move, because it might be an old copy.

**Fix.** It counts if its time, corrected by the measured skew, is that of a move. Without a measured skew the fault remains possible.

**Test.** `HostClockSkewTest.fileAtThePathOfOneThatMovedToADeviceWhoseClockIsAheadGetsNoTag`. The seed passes, but the fix changes its later random draws.

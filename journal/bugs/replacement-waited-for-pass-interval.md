# Each WebDAV replacement took 200 ms

**Found by** the measurement in [managed-changes.md](../managed-changes.md), and traced by the independent test of uploads.

**Symptom.** In a series of requests, a replacing `PUT` took 200 ms, against 36 ms in 0.4.0. `MOVE` and `DELETE` took 200 ms in both.

**Cause.** Linux notifies an exchange as a move of the replaced file. The pass that records the upload therefore awaits the pass over the notified paths, of which a sustained load gets five a second.

**Fix.** A request that has moved a path away exempts one such pass from the interval. The medians of 40 requests, in one run on a loaded machine: 76 ms for a replacement, 71 ms for `MOVE`, 116 ms for `DELETE`, and 43 ms for a new file.
The 25 ms in which notifications are collected remain. Discarding the notification would save them, but would also discard that of a real move by a program on the host.

**Test.** `DirtyPathsTest.extraPassAwaitsOnlyTheDelayAndLeavesTheIntervalOfTheNext`. No test times a request.

# A failed write appeared at a much later start

**Found by** the simulator: `FILES` seeds 90014031 and 90034489, and `DISKS` seeds 90060050 and 90066716 on `5ebc067d`.

**Symptom.** All devices agreed on a note. After a restart of one of them, an old edit removed or replaced it.

**Cause.** A write that reports a failure may have reached the log. Its own batches were deleted only with the next commit, and its received ones were never settled, so an idle device applied them at its next start.

**Fix.** `Replica.settleFailedWrites` deletes the former and applies the latter, every 5 s until the disk works. A received batch is not deleted, because its author may have lost it.

**Cost.** One attempted write every 5 s while the disk fails.

**Test.** `FailedWriteTest`.

# A pin was not retried after a short outage

**Found by** the independent test of the mount.

**Symptom.** After an outage of 3 s that left the link open, a file waited up to 10 minutes, and `pin PATH --wait` kept exiting with 3.

**Cause.** The retry delay doubled at every due pass, also without a failure, and a repeated pin request kept the recorded errors.

**Fix.** The delay starts again when a file fails for the first time or after progress. A repeated request clears the errors.

**Cost.** One map entry per failed file.

**Test.** `PinResumptionTest.retryDelayDoesNotGrowWithoutFailures` and `repeatedPinRequestRetriesAtOnce`.

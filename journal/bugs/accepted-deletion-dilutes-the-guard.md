# An accepted deletion diluted the guard

- **Found by** a review of the code.
- **Symptom.** After `backup accept` of 1,000 deletions, the loss of 20 of the other 100 files in the same hour suspended no expiry.
- **Cause.** `LossCounts` counted a deleted file until the end of its last hour.
- **Fix.** A file whose deletion is accepted does not count.
- **Test.** `RetentionTest.acceptedDeletionDoesNotDiluteALoss`.

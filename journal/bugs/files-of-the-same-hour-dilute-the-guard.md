# Files of the same hour diluted the guard

- **Found by** a review of the code.
- **Symptom.** Of 40 new files, 10 were overwritten after 100 more had been added in their hour. Expiry was not suspended.
- **Cause.** A window of `LossCounts` began at a full hour, and counted every file that was created in it.
- **Fix.** In an hour in which that can matter, a window begins at each second. See [the design](../backup-expiry.md#the-guard).
- **Test.** `RetentionTest.onlyEarlierFilesOfTheSameHourDiluteALoss` and `BackupExpiryTest.filesOfTheSameHourDoNotDiluteAnOverwriteOfEarlierOnes`.

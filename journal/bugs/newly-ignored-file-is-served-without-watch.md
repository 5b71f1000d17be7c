# A newly ignored file was served beyond the watch limit

- **Found by** the independent test of disks and annotations.
- **Symptom.** A file stayed readable until the next full pass after `.hometreeignore` named it.
- **Cause.** `VolumeScanner.isFileExcluded` skipped the rules while the scanner was idle, which proves nothing where changes are not notified.
- **Fix.** Each read evaluates the rules unless the volume is fully watched and has no network mount or pool, whose watches miss changes.
- **Cost.** On those volumes, opening a file takes about 16 more status calls for each ancestor.
- **Test.** `IgnoreRulesTest.newlyIgnoredFileIsNotServedWithoutANotification`.

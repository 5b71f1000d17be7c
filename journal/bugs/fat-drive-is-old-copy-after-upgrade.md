# A current exFAT drive became an old copy after the upgrade

- **Found by** the review of the [fix for concurrent FAT copies](concurrent-fat-copy-deletes-entries.md), before a release.
- **Symptom.** Under 0.2.0, a host scanned a new file and lost the drive before it wrote its bundle. A second host renamed the file, was upgraded and scanned again. After their sync it reported `old_copy`.
- **Cause.** The marker's first version vector held only the scans that its writer knew, so the late one looked like that of another disk.
- **Fix.** That vector covers the old marker's generation for every known host of the same root.
- **Cost.** Two FAT copies that diverged before the upgrade are not told apart by those scans, as in 0.2.0.
- **Test.** `ConcurrentFatCopyTest.lateScanFromBeforeAnUpgradeMakesTheDiskNoOldCopy`.

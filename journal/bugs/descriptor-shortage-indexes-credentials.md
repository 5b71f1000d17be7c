# A shortage of descriptors indexed credentials

- **Found by** the independent test of networks, clocks and power.
- **Symptom.** Near its descriptor limit, a device published and served backups of browser profiles and state directories.
- **Cause.** `DirectoryTraits` took every failed system call for an absent file, so the directory looked ordinary.
- **Fix.** A failure is thrown. The directory is then reported as unreadable, keeps its records, gains none and is not served. Only a file that has vanished or may not be read counts as having no signature.
- **Rejected.** Counting a failure as a present file would delete the records of an ordinary directory.
- **Cost.** An I/O error on one file with a signature name stops its directory from being scanned.
- **Test.** `IgnoreRulesTest.failedSystemCallIndexesNoCredentials`.

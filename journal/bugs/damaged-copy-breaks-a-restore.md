# A copy that a restore found damaged broke it

- **Found by** the independent test of backups.
- **Symptom.** The ZIP file ended at that copy, and `backup restore` wrote nothing for it although the previous version was intact.
- **Cause.** The copy was chosen before it was read, and a ZIP member began after only its first megabyte was verified.
- **Fix.** The host lists no copy whose read has failed until it has verified it, and a restore lists its failed files again, at most twice. For a ZIP file, the host first reads each copy of over a megabyte, so its disk reads those twice. Ending the member early was rejected, because it would extract as a truncated file.
- **Test.** `cases/backups/damaged_copy_truncates_restore_archive.py`, `restore_lacks_previous_version_of_damaged_copy.py` and `BackupTest.archiveHasThePreviousVersionOfACopyThatIsDamagedAfterItsFirstBlock`, which also has an empty directory with a drive prefix.

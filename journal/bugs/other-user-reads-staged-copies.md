# Other users read the copies of a backup in staging

- **Found by** the independent test of backups.
- **Symptom.** While a file of mode 600 was copied, any user of the host could read it in `.hometree/staging`. The same held for a replaced file of a private directory in `.hometree/versions`.
- **Cause.** Both directories had the default permissions.
- **Fix.** `OpenDirectories` closes them, and `Backups`, to other users before it puts anything below them.
- **Test.** `other_user_reads_copies_in_staging.py` and `ManagedDirectoryTest.directoriesOfCopiesAreClosedToOtherUsers`.

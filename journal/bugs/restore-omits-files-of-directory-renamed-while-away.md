# A restore omitted the files of a directory that was renamed while its laptop was away

**Found by** the independent test of backups.

**Symptom.** A photo was added, and its directory renamed. A restore of the time in between lacked the photo, and exited with 0. If a file was saved after the rename, the directory kept its former name until that save.

**Cause.** A span began at the latest change of the file or of an ancestor, and nothing recorded the states in between.

**Fix.** A plan [replays the revisions](../restore-proof.md) since its stored position, those of every directory above the file included.

**Test.** `cases/backup-restore/restore_omits_files_of_directory_renamed_while_away.py` and `RestoreTest.directoryThatWasRenamedBeforeAnEditHasItsNameOfThatTime`.

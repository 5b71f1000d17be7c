# A restore refused a listed path with a suffix

- **Found by** the independent test of backups.
- **Symptom.** It found nothing there, and without the suffix it mixed `Photos` and `photos`.
- **Cause.** The tree's names were compared with names on disk, ignoring case.
- **Fix.** `CatalogPath` resolves the path in the tree, and a name that is listed with a suffix matches only its own spelling.
- **Test.** `cases/backups/restore_refuses_listed_path_with_suffix.py` and `BackupTest.listedNameOfANamesakeInAFolderRestoresThatFileAlone`.

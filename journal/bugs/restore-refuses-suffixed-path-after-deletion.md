# A restore refuses a listed path with a suffix once its file is deleted

- **Found by** the independent test of the fixes of backups.
- **Symptom.** `Notes.txt` and `notes.txt` are listed with suffixes. After one is deleted, a restore of its listed path with `--before` finds nothing.
- **Cause.** `CatalogPath.resolve` removes a suffix only if the present tree has the entry.
- **Fix.** None yet. A restore of the parent directory has the file.
- **Test.** `cases/backups/restore_refuses_suffixed_path_after_deletion.py`, an expected failure.

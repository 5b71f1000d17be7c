# An unticked symbolic link failed the first run

- **Found by** the independent test of the operator's tools.
- **Symptom.** The folder could not be shared.
- **Cause.** The page offers links to directories, and `exclude` refused them.
- **Fix.** Such a link excludes its target if that is in the volume, and otherwise nothing, because links are not followed.
- **Test.** `cases/volumes/unticked_symbolic_link_fails_first_run.py`.

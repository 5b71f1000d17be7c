# An unticked symbolic link failed the first run

- **Found by** the independent test of the operator's tools.
- **Symptom.** The folder could not be shared.
- **Cause.** The page offers links to directories, and `exclude` refused them.
- **Fix.** Such a link is skipped, because links are not followed. If its target would stay shared, the refusal names that. Excluding the target was tried first; the independent test of the fix found that it silently left out a ticked directory.
- **Test.** `cases/volumes/unticked_symbolic_link_fails_first_run.py`.

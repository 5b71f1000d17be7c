# An excluded directory was shared after its parent changed letter case

- **Found by** the independent test of exclusions and access.
- **Symptom.** `mv docs Docs` on exFAT shared `Docs/Private`. `--exclude docs/Private` for `Docs/Private` excluded nothing.
- **Cause.** Only the last name of a path is checked for its letter case, so the old path seemed to exist, and the listed one passed for a copy.
- **Fix.** `StoredPaths`: a directory is in place only if every name has its stored spelling, and `--exclude` adopts that spelling. A unique inode is excluded under any second path.
- **Test.** `excluded_directory_is_shared_after_case_change_of_parent.py` and `exclude_option_with_parent_in_other_case.py`.

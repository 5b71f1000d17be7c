# A search listed directories of a removed volume

- **Found by** the independent test of the tree and its rules.
- **Symptom.** They had paths that do not exist.
- **Cause.** The filter for shown volumes was skipped if the removed volume had no files.
- **Fix.** It is skipped only if every volume is shown.
- **Test.** `cases/rules/search_lists_directories_of_removed_volume.py`.

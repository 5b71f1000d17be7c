# A move to another name on a nested disk shared an excluded directory

- **Found by** the independent test of the fixes for leaks.
- **Symptom.** A running device listed every file that `mv` copied, and kept listing them.
- **Cause.** Only a new directory with the excluded one's name was delayed.
- **Fix.** `PossibleCopy` compares the first entries of each new directory on another file system with the excluded one. An empty one waits 2 s, except on a managed volume, where an upload follows at once. The first scan of a nested disk lists each directory twice if the volume has an exclusion on another disk.
- **Test.** `live_move_with_rename_shares_excluded_directory.py`.

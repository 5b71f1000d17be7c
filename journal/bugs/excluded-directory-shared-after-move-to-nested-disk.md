# An excluded directory was shared after a move to a nested disk

- **Found by** the independent test of exclusions and access.
- **Symptom.** `mv Private archive/` shared it, if `archive` was another file system.
- **Cause.** With birth times no files were sampled, and `mv` replaces the inode. A running scanner also saw the target beside its original.
- **Fix.** Files are always sampled. A new namesake on another mount is left out until it and the original have stopped changing. [The design](../exclusion-identity.md).
- **Test.** `excluded_directory_is_shared_after_move_to_nested_disk.py`, `live_move_to_nested_disk_shares_excluded_directory.py` and `ExcludedDirectoryTest`.

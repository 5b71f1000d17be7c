# A shared copy of a deleted excluded directory left the tree when it was renamed

- **Found by** the independent test of the fixes for leaks. Version 0.4.0 does not have it.
- **Symptom.** After an excluded directory was deleted, a shared directory with the same files became excluded when it was renamed. So did a new directory into which such files were moved.
- **Cause.** The sample made it a possible match, and the exception for what the tree lists looked only at the path.
- **Fix.** The exception also covers a directory, or a sampled file, whose unique inode has a live record. [The design](../exclusion-identity.md).
- **Test.** `shared_copy_is_excluded_after_rename.py`.

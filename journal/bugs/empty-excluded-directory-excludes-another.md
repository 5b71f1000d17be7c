# An empty excluded directory excluded an unrelated one

- **Found by** the independent test of exclusions and access.
- **Symptom.** On exFAT, a directory that received the inode number of an empty excluded one in a later mount left the tree for good.
- **Cause.** An equal inode number needed min(1, 0) sampled files, also where the numbers hold only within one mount.
- **Fix.** Such a number is only a possible match, which does not apply to a directory that the tree lists with its files. A complete full pass that finds no directory for it drops it. [The design](../exclusion-identity.md).
- **Test.** `empty_excluded_directory_excludes_unrelated_one.py`.

# A damaged directory of a pool lost its entries

**Found by.** The independent test of the operator's tools.

**How it showed.** One directory block of a branch was damaged. Its files were recorded as deleted, and no problem was listed.

**Cause.** mergerfs turns a failed lookup into `ENOENT`.

**Fix.** Before a deletion in a pool, the name is looked up on each accessible branch, and a failure is reported as unreadable. A device that cannot access the
branches refuses deletions in a directory that is on one branch and still has its recorded mtime.

**Still open.** In a container, a directory that has changed since it was first seen, or is on several branches, is not protected: `cases/identity/damaged_modified_pool_directory_deletes_entries.py`.

**Cost.** One lookup for each branch and deleted name. In a container, a real deletion that leaves the recorded mtime, as by `rsync -a --delete`, needs `volume accept`: `cases/identity/pool_deletion_with_restored_mtime_stays_listed.py`.

**Test.** `MountsTest`: `lookupFailureOnBranchDeletesNothing`, and `cases/identity/damaged_pool_directory_in_container_deletes_entries.py`.

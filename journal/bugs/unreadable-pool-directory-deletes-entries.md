# A damaged directory of a pool lost its entries

**Found by.** The independent test of the operator's tools.

**How it showed.** One directory block of a branch was damaged. Its files were recorded as deleted, and no problem was listed.

**Cause.** mergerfs turns a failed lookup into `ENOENT`.

**Fix.** Before a deletion in a pool, the name is looked up on each accessible branch, and a failure is reported as unreadable. A device that cannot access the
branches refuses deletions in a directory whose listing lacks even ".", which mergerfs passes on from each branch that it can read. It also refuses them in a directory on one branch that has its recorded mtime and no ctime after its record.
Without the ctime, a deletion by `rsync -a --delete` stayed listed: `cases/identity/pool_deletion_with_restored_mtime_stays_listed.py`.

**Still open.** In a container, a directory that is also on an intact branch is not protected: `cases/identity/damaged_pool_directory_on_two_disks_deletes_entries.py`. Nor is one that lost only a later block, if its ctime has changed since it was recorded.
The pool then gives the same listing, status and attributes as after a deletion.

**Cost.** One lookup for each branch and deleted name.

**Test.** `MountsTest`: `lookupFailureOnBranchDeletesNothing`, `cases/identity/damaged_modified_pool_directory_deletes_entries.py` and `cases/identity/damaged_pool_directory_in_container_deletes_entries.py`.

**Later.** The signs of damage were replaced by one rule, which also covers the open cases: see [Which disk is this?](../which-disk.md).

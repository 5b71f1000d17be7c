# A damaged directory of a pool lost its entries

**Found by.** The independent test of the operator's tools.

**How it showed.** One directory block of a branch was damaged. Its files were recorded as deleted, and no problem was listed.

**Cause.** mergerfs turns a failed lookup into `ENOENT`.

**Fix.** Before a deletion in a pool, the name is looked up on each accessible branch, and a failure is reported as unreadable. A device that cannot access the
branches still has only the pool's answer.

**Cost.** One lookup for each branch and deleted name.

**Test.** `MountsTest`: `lookupFailureOnBranchDeletesNothing`.

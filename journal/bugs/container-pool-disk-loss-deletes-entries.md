# In a container, a lost pool disk deleted its entries

**Found by.** The independent test of the operator's tools.

**How it showed.** The device saw a mergerfs pool but not its branches. One disk was unmounted, and its files were recorded as deleted.

**Cause.** `MergerfsPool` dropped each branch that it could not open. A bind mount of one of the pool's directories also lacks the control file.

**Fix.** The pool itself says which branches hold the volume's directory, in the attribute `user.mergerfs.allpaths`. Such a branch is recorded by its path. At
the pool's root, which an empty mount point has too, the root's entries are asked.

**Cost.** Where the branches are hidden, removing the volume's last directory from one of them needs `volume accept`.

**Test.** `MountsTest`: `poolWithHiddenBranchesIsGuarded`, `bindMountOfPoolWithHiddenBranchesIsGuarded`.

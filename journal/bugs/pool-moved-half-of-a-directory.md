# A mergerfs pool moved half of a directory

**Found by** the independent test of the fixes of uploads.

**Symptom.** With the default policy, `MOVE` or `DELETE` of a directory on two branches took only one branch's part, and got 409 "another program on the host has changed". Uploads alone make such directories, since the host creates them on the branch of the staged file.

**Cause.** mergerfs renames on each branch that has the destination's parent, and reports success if one succeeds. The host created that parent only after a failure, and on one branch.

**Fix.** Before it renames a directory that several branches have, the host creates the destination's parent on each of them.

**Cost.** One more `getxattr` for each rename that `renameat2` does not serve. A branch that the host cannot write still keeps its part. One that only the pool marks `RO` gets empty directories.

**Test.** `cases/uploads/pool_moves_half_of_a_directory.py`.

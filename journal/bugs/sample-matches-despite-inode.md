# A directory's sample matched another one although its inode was found

**Found by** the simulator: `FILES` seed 140028232 on `da2e4a3d` and `6b702648`.

**Symptom.** After a volume was removed and added again, a directory shared the annotations of another that held a copy of its only file.

**Cause.** The matches by inode and by sample were independent, and each wrote an edge.

**Fix.** While the inode has a live entry that did not exist long before, the sample matches no directory of another name.
The fault remains possible if a round of matching sees the other directory before that entry is recorded, or without birth times.

**Test.** `DirectoryEvidenceTest.directoryWithEqualFilesGetsNoTagOfOneThatIsFoundByItsInode`. The seed passes with the same actions.

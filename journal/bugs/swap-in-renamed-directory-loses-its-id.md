# A swap in a renamed directory gave it a new ID

**Found by** the simulator: `FILES` seed 70042072 on `c69a42cf`.

**Symptom.** Without birth times, a directory was renamed and its two files were swapped before a scan. Its tag was listed as missing.

**Cause.** There an inode number counts only if half of the children agree, and `MoveDetector` compared each name with its own record.

**Fix.** A name that holds another recorded child of that directory agrees too.

**Cost.** One lookup of a baseline for each compared child that differs.

**Test.** `CombinedChangesTest.renamedDirectoryWhoseFilesWereSwappedKeepsItsIdWithoutBirthTimes`.

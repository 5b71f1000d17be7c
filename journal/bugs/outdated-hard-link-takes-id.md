# An outdated hard link took the ID of a saved file

**Found by** the simulator: `FILES` seed 70030745 on `2cb5c1a2`.

**Symptom.** Without birth times, a file with a hard link was written in place. The device restarted before it updated the link's record, and the file was saved by a rename. The annotations went to the link.

**Cause.** There an identity includes the size and mtime. Only the file's record had the new one, so the link looked like its new name.

**Fix.** A record does not move onto one that has an earlier size and mtime of its own, while its name is still in use.

**Cost.** Moving a file over its own older copy, with a new file at its name before the next scan, counts as two saves on such a disk.

**Test.** `SparseEvidenceTest.outdatedHardLinkDoesNotTakeTheIdOfASavedFileWithoutBirthTimes`.

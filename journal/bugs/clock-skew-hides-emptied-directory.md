# Clock skew gave a later copy the tag of an emptied directory

**Found by.** The simulator: `CLOCKS` seed 900000076, which also fails on `36c0bc8c`.

**How it showed.** A file left a tagged directory, which was then deleted. Minutes later the file's new directory was copied to a device whose clock was hours behind, and the copy got the tag.

**Cause.** `DirectoryMatcher` compared the time at which the directory was emptied, on its host's clock, with the copy's records, on another.

**Fix.** Both times are corrected by the measured skew.

**Test.** `DirectoryEvidenceTest.laterCopyOnADeviceWhoseClockIsBehindGetsNoTagOfAnEmptiedDirectory`.

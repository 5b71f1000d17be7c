# A new hard link took the annotations of a file in a moved directory

**Found by** the simulator.

**Symptom.** After `ln trip/photo link; mv trip archive`, only `link` had the annotations.

**Cause.** The link was listed first, while the file was not at its recorded path, and so took its ID.

**Fix.** If the inode turns up at its former position, `MatchRound` connects the two.

**Cost.** The link keeps the ID and shares the annotations.

**Test.** `IdentityLimitsTest.fileInAMovedDirectoryKeepsItsTagBesideANewHardLink`.

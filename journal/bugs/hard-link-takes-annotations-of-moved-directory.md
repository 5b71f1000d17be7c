# A new hard link took the annotations of a file in a moved directory

**Found by** the simulator.

**Symptom.** After `ln trip/photo link; mv trip archive`, only `link` had the annotations.

**Cause.** The link was listed first, while the file was not at its recorded path, and so took its ID.

**Fix.** If the inode turns up at its former position, `MatchRound` connects the two.

**Cost.** The link keeps the ID and shares the annotations.

**Failed attempt.** To keep the ID too, a pass matched a new name only after all its listings if the file's recorded directory had left its path. That passed the test, the scanner's other tests and 1,200 `FILES` seeds.
It also delays the far more common move of files out of a directory that is then deleted: while a crawl was held in another directory, such a file stayed at its old path, and a read of it failed as deleted.
Telling the two apart needs the link count, which `FileStatus` lacks.

**Test.** `IdentityLimitsTest.fileInAMovedDirectoryKeepsItsTagBesideANewHardLink`, whose assertion on the ID is expected to fail.

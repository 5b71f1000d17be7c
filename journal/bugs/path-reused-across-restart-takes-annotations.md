# An unrelated file took annotations by its path, across a restart or a rollback

**Found by.** A review of the outcomes that the manual called defined.

**How it showed.** A file that was written at a deleted one's path within 10 minutes got its annotations if the device had restarted meanwhile. After an undetected rollback it kept them despite the first sync, and on a disk without birth times whatever the interval.

**Cause.** Each of these histories has a twin that is a save, and the rules chose the save.

**Fix.** The window is that of a save, 10 s, in both cases, and `ReusedPathRepair` also runs without birth times. The annotations are missing, and the file is [suggested](../suggesting-instead-of-matching.md).

**Test.** `SaveOrMoveTest.pathFilledWhileTheScannerWasStoppedKeepsAnnotationsOnlyWithinASave`, `ReusedPathTest`.

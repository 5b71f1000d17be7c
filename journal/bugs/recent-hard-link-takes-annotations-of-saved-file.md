# A recent hard link in another volume took the annotations of a saved file

**Found by** the independent test of the core with real files.

**Symptom.** Within 10 minutes of `cp -al` into another volume, a save by rename gave a file a new ID and left its tag on the backup.

**Cause.** `AssumedSaves` took every entry of another volume that had the old inode and was less than 10 minutes old for the target of a move.

**Fix.** An entry that was recorded before the saved file's volume was last known to be current is a link. A watched volume notes that every 2 s, and any other with each full scan.

**Open.** That time is unknown after a start, so a save while the device is stopped still moves the annotations. Using the timestamp of the replaced revision
failed: the link's new ctime is often recorded for the original before the link itself is.

**Cost.** None.

**Test.** `ReplacedNameTest.saveKeepsItsIdBesideARecentHardLinkInAnotherVolume`. The expected failure is `saveWhileStoppedKeepsItsTagBesideARecentHardLinkInAnotherVolume`.

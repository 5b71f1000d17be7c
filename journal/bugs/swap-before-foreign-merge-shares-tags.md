# Files swapped on a drive share their tags after another host's merge

**Found by** the independent test of the fixes for portable drives.

**Symptom.** Two unsynced hosts record the same new files. One tags them and scans a swap or rotation of their names. The other, which has only the earlier records, then merges the two IDs of each name.
After they sync, both swapped files have both tags, also once the drive has returned.

**Cause.** As read from the code: the last host's renames keep the dropped IDs live, each beside the kept ID of the other file. `ForkRepair` merges those by name too, which connects all four IDs.

**Open.** No fix was attempted: it was found too shortly before the release to test a change to the merging of IDs.

**Test.** The expected failure `MultipleHostsTest.swappedFilesThatAnotherHostMergesLaterKeepSeparateTags`. There the merging host also has the tags before it merges; with real processes it received them afterwards.

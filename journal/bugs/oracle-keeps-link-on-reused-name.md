# The simulator reported a lost link after a rotated file had returned

**Found by.** The simulator: `FILES` seed 61002506 failed `AnnotationsFollowEntries`.

**How it showed.** `file2` was linked into an album, renamed to `rotated24` and trashed, and an unrelated file took its name, all between two scans. The scanner took that for a save.
In the next round `rotated24` came back from the trash, and the oracle reported that `file2` lacked the link.

**Cause.** The oracle. No link was lost: `AssumedSaves` found the old inode and gave the ID, with the link, back to the file for which the link was made, as the [manual](../../docs/matching.md#when-the-disk-does-not-tell) says.
The oracle requires an annotation on every entry that has shown it at the end of a round, so it required the link on the unrelated file too.

**Fix.** If the edited file was not listed in the last round, is listed again, and has the ID that a file with other content had then, the oracle requires the annotation on the edited file in place of that other one.
Keeping it on both, as a change of the product, would leave it on an unrelated file.

**Cost.** None.

**Test.** `SimulationTest.annotationsReturnToAFileThatWasTakenForSaved`.

# A drive's last host deletes a directory that another host has merged

**Found by** the independent test of the fixes for portable drives.

**Symptom.** Two unsynced hosts record one new directory. One receives part of the other's records, and merges the two IDs. If the other scans the drive last and syncs after it has left, the directory and its files are deleted on every device.
Their annotations are listed as missing until the drive returns, and the directory then has a new ID.

**Cause.** `AbsentDriveRepair` deletes each record without a baseline. The last host has a baseline only for its own ID, which the merge dropped.

**Fix.** The repair first repeats each merge by another host that dropped an ID with a baseline. That gives the kept ID the baseline, and the children that were added meanwhile.

**Regression.** The independent test of this fix found that a directory or tagged file that the last host had deleted was listed again until the drive returned, if the merge came after the deletion.
The merge's tombstone then wins, and the repair checked only the winner's author. It now skips each ID that has a deletion by this device among its leaves.

**Cost.** One more pass over the rows in each repair of an absent drive.

**Open.** If the last host also recorded a rename of that directory, its files are still absent until the drive returns. Repeating the merge does not cover it, since both IDs are then live under different names.

**Test.** `MultipleHostsTest.directoryThatAnotherHostMergedSurvivesRepairOfAbsentDrive`, `deletedEntriesThatAnotherHostMergesLaterStayDeleted`, and the expected failure `renamedDirectoryThatAnotherHostMergedKeepsItsFiles`.

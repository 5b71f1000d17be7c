# A drive's former host deleted the files of a later scan

**Found by** the independent check of clients' histories.

**Symptom.** Three hosts of an unplugged drive synced at about the same time. All 50 files that the last host had recorded were deleted on every device, until the drive returned. One of six timed trials showed it, and so did a random run.

**Cause.** `AbsentDriveRepair` checked only at its start that this device had the latest scan. Records that arrived during its traversal had no baseline, so it deleted them.

**Fix.** It checks again after loading each directory, and stops if a later scan has arrived.

**Cost.** One lookup of the scan positions for each directory.

**Test.** `MultipleHostsTest.laterScanThatArrivesDuringRepairOfAbsentDriveIsKept`.

# A restore of a folder omitted the second path of a file

**Found by** reading the planner, while its [random histories](../restore-proof.md) were written.

**Symptom.** A folder that lists a file and a directory above it shows the file twice. A restore wrote it once, and exited with 0.

**Cause.** A listing was a set of rows, with one path for each.

**Fix.** Entries below another entry of their folder form a further listing.

**Test.** `RestoreTest.fileThatAFolderListsTwiceIsRestoredAtBothPaths` and `RestoreHistoryTest`.

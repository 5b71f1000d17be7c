# A slow save with a dated backup lost the ID

**Found by.** The independent test of disks and annotations.

**How it showed.** The original was renamed to `name.2019-06-14`, and the new file followed in a later pass. The ID and the annotations stayed with the backup.

**Cause.** `KnownEntries` selected backups by their fixed suffixes only.

**Fix.** It selects numbered suffixes too.

**Cost.** None.

**Test.** `RenamedEntriesTest.saveWithDatedBackupKeepsIdAcrossPasses`.

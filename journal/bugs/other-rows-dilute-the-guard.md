# Rule folders and new files diluted the guard

**Found by** the independent test of backups, and a review of the code.

**Symptom.** An overwrite of a quarter of the files suspended nothing in a backup of `/` with two rule folders, nor after many files had been added.

**Cause.** The divisor was the number of rows of all listings at the last plan.

**Fix.** It is the number of distinct files that existed when the window began. See [the design](../backup-expiry.md).

**Test.** The two tests of `BackupExpiryTest` that end in `DiluteAnOverwrite`.

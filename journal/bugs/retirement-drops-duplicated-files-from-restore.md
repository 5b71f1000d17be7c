# A retirement dropped duplicated files from a restore

**Found by** the independent test of backups.

**Symptom.** After a laptop was retired, a rule folder listed the equal files of a desktop that was off. A restore lacked most of them.

**Cause.** The laptop's copies were withdrawn before the newly listed files had been read from them.

**Fix.** A file that its owner cannot supply is copied from a version with its digest. See [the design](../backup-expiry.md).

**Test.** `retirement_drops_duplicated_files_from_restore.py`.

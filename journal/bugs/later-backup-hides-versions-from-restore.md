# A later backup hid the versions of an earlier one

**Found by** the independent test of backups.

**Symptom.** A restore wrote nothing, and said that the backup began after that time.

**Cause.** The nearest backup was taken whatever the time.

**Fix.** A backup that knows the time completely goes first.

**Test.** `cases/backups/later_backup_hides_versions_from_restore.py`.

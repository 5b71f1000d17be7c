# `backup wait` blamed missing copies when a source had left the tree

**Found by** the independent test of backups.

**Symptom.** Its own table showed no missing file.

**Cause.** One message stood for every incomplete backup.

**Fix.** A backup that cannot follow its source has its own message, with the remedy.

**Test.** `cases/backups/backup_wait_fails_with_no_file_missing.py`.

# `backup lost` listed a file that a backup held

**Found by** the independent test of backups.

**Symptom.** A file had left a backed-up folder before its owner was retired. It was "gone for good", although its version never expires.

**Cause.** Only the copies of listed files were published.

**Fix.** A version of a retired device's file is published too. See [the design](../backup-expiry.md).

**Test.** `backup_lost_lists_file_that_backup_holds.py`.

# `backup wait` succeeds while the source's volume is not scanned

**Found by** the independent test of the core and its connectors.

**Symptom.** The disk of a laptop's state directory is full, so its volume is `failed` and a new file is not listed. On that laptop, `backup wait` prints `current` with no file missing and exits with 0, without a warning.
The file has no copy. A full disk is also the usual reason to delete originals.

**Cause.** `BackupStatus` compares the copies with the tree alone, and ignores the states of the source's volumes. By the code, a `waiting` volume, an unfinished scan and an unreadable directory have the same result.

**Fix.** None yet.

**Test.** `cases/backups/backup_wait_succeeds_while_source_is_not_scanned.py`, which is expected to fail.

`cases/backups/backup_wait_on_host_ignores_failed_owner.py` is the expected failure for a wait on another device.

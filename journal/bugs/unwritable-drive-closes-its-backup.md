# A full or read-only portable drive closed its backup

- **Found by** the independent test of backups.
- **Symptom.** A restore was refused as "not attached", and `backup wait` hung.
- **Cause.** The scanner of such a drive waits, and backups used the test of uploads, which need a scan.
- **Fix.** No scan records a backup's files, so it stays open. A failed write is then reported as on a fixed disk.
- **Test.** `cases/backups/full_travel_drive_refuses_restore.py` and `backup_wait_hangs_on_read_only_drive.py`.

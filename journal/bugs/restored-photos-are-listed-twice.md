# Restored photos were listed twice after a theft

- **Found by** the independent test of backups.
- **Symptom.** A rule folder listed the retired laptop's file and the restored one.
- **Cause.** Only an owner recorded fingerprints, and only for files that were nominated while it was a member.
- **Fix.** A backup's host records the missing fingerprints of a retired device's files. That adds one record per backed-up file of that device, and reads 192 KiB of each one over 4 MiB.
- **Test.** `cases/backups/restored_photos_are_listed_twice_after_theft.py` and `cases/guides/stolen_device.py`.

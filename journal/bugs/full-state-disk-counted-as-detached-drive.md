# A full state disk counted as a detached drive

**Found by** an independent test of uploads.

**Symptom.** Partial files stayed and kept the disk full, `versions list` and `versions delete` failed, and the refusals said that the drive was detached.

**Cause.** A failed commit stops the scanner, and `ManagedDirectory` refused every step while it was stopped, also those that only read or delete.

**Fix.** A failed commit keeps the result of the last check of the disk (`VolumeScanner.hasManagedDisk`). Staged files and versions stay accessible, and changes that need a record get 507.

**Test.** `cases/uploads/full_state_disk_keeps_partial_files.py` and `cases/uploads/full_state_disk_refuses_versions_commands.py`.

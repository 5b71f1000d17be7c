# A full state disk kept saved edits off the drive

**Found by** the independent test of the operator's tools.

**Symptom.** While its state disk was full, a device wrote no bundle to a drive that came from another host. `bundle export` worked.

**Cause.** The bundle was written only after the device had recorded itself as the drive's host, which needs the store.

**Fix.** `VolumeGuard` also writes the bundle when that record fails.

**Cost.** None.

**Test.** `cases/sync/full_disk_keeps_edits_off_drive.py`.

# A full disk stopped expiry

**Found by** the independent test of backups.

**Symptom.** With no free block and one changed file, no version expired again, so the disk stayed full.

**Cause.** Expiry followed a plan, whose write to the catalog failed each time.

**Fix.** On a full disk, expiry comes first, and takes the unsaved changes from a `PlanPreview`, so that they still suspend it. See [the design](../backup-expiry.md).

**Test.** `full_disk_stops_expiry.py`.

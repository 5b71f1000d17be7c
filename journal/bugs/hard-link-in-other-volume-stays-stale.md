# A hard link in another volume stayed stale

**Found by.** The independent test of disks and annotations.

**Symptom.** After a write, a hard link in another volume of the device kept its old size until the daily scan.

**Cause.** A write is notified only under the name that it used, and `ScanContext.recheckHardLinks` searched only its own volume.

**Fix.** It also posts the inode to each other scanner whose baselines have it.

**Cost.** One lookup for each other volume and changed file.

**Test.** `cases/content/hard_link_in_other_volume_stays_stale.py`.

# One unreadable catalog segment refused every restore

**Found by** the independent test of the operator's tools.

**Symptom.** With one segment's inode damaged on ext4, `backup restore` wrote nothing. All copies and the host's index were intact, and the copies still counted.

**Cause.** `Catalog` lists its directory with each entry's attributes, and one failed entry fails the listing. The index had applied that segment, and would not have read it.

**Fix.** The catalog lists only the names of its segments. One that the index still needs and that cannot be read keeps the backup closed, because the failure may pass.

**Test.** `cases/backups/unreadable_catalog_segment_refuses_restore.py`.

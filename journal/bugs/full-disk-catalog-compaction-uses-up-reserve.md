# A failed compaction of the catalog used up the reserve of a full disk

**Found by** the independent test of backups.

**Symptom.** `backup verify` failed on a disk with only the reserve left, and so did each repetition.

**Cause.** A scrub ends by writing the catalog again, and the partial second catalog stayed.

**Fix.** A compaction that the disk refuses deletes its new segments, and the scrub succeeds.

**Test.** `cases/backups/full_disk_catalog_compaction_uses_up_reserve.py`.

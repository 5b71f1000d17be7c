# A damaged catalog segment silently dropped versions

**Found by** the independent test of backups.

**Symptom.** After a reinstallation of the host, a restore of an earlier time lacked two files, and exited with 0.

**Cause.** The segment was skipped with a line in the log.

**Fix.** A damaged or missing segment makes the catalog incomplete until then, and a restore says so.

**Test.** `cases/backup-restore/damaged_catalog_segment_silently_drops_versions.py`.

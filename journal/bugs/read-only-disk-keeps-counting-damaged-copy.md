# A damaged copy on a read-only backup disk kept counting

**Found by** the independent test of the operator's tools.

**Symptom.** After the disk was remounted read-only, `backup verify` and a restore each read a damaged copy. `whereis` and `copies:2` still counted it, and `backup verify` said that the volume was no longer available.

**Cause.** Only the catalog on that disk can record the damage. The failed write makes `BackupWorker` open the backup again, and the first plan publishes each copy of the unchanged catalog.

**Fix.** A scrub saves its findings and its position in the catalog's index first, which is in the host's store.

**Test.** `cases/backups/read_only_disk_keeps_counting_damaged_copy.py`.

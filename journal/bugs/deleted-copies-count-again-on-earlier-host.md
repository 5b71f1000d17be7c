# Deleted copies counted again on a drive's earlier host

**Found by** the independent test of the operator's tools.

**Symptom.** After `backup remove --delete-copies` on one host of a portable drive, the backup was added again on the other. `backup wait` exited with 0, and `copies:2` listed 4,000 files, while the drive held 1,000.

**Cause.** The earlier host keeps the catalog's index. `Catalog` takes an index without segments for a deleted catalog directory and writes it back, and the planner publishes its copies before the scrub has read them.

**Fix.** If a backup's directory is absent when it is opened, every copy in the index is marked as damaged before anything is published.

**Test.** `cases/backup-restore/deleted_copies_count_again_on_earlier_host.py`.

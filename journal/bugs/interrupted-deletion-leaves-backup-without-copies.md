# An interrupted deletion left a catalog without its copies

**Found by** the independent test of the operator's tools.

**Symptom.** The host was killed during `backup remove --delete-copies`. After `backup add`, `backup wait` exited with 0 and `copies:2` listed every file, although their copies were partly deleted.

**Cause.** `CopyStore.deleteAll` deletes subdirectories in the order of their listing, so `current/` can go before `catalog/`, and nothing records that a deletion has begun. The catalog is replayed and published, and no scrub is due for 30 days.

**Fix.** The catalog is deleted before any copy.

**Test.** `cases/backup-restore/interrupted_deletion_leaves_backup_without_copies.py`.

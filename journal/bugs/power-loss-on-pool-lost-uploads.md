# A power loss on a mergerfs pool deleted acknowledged uploads

**Found by** the independent test of uploads.

**Symptom.** After a power loss within 5 s of `put`, the files were back in the staging directory, and the next start deleted them.

**Cause.** mergerfs does not implement the fsync of a directory, and the kernel then reports success.

**Fix.** The fsync of a directory also syncs that directory on each branch, which covers deletions, new directories and backups too. Every renamed file is synced again under its new name, for pools whose branches are unknown.

**Test.** `cases/uploads/power_loss_on_pool_loses_acknowledged_uploads.py`.

# A power loss made a pool an old copy

**Found by.** The independent test of the operator's tools.

**How it showed.** After a power loss just after a scan, the only copy of a volume on mergerfs was `old_copy`.

**Cause.** mergerfs ignores the fsync of a directory, so the marker's rename was not durable.

**Fix.** The marker is synced again after the rename. mergerfs passes that on, and a journal commits the rename with the inode's new ctime. Syncing the
directory on the branch was rejected, because a container cannot reach it.

**Cost.** One more fsync for each marker.

**Test.** `cases/identity/power_loss_makes_pool_an_old_copy.py`, which needs a loop device.

# A power loss left a confirmed copy of zeros

**Found by.** The independent test of networks, clocks and power.

**Symptom.** A fresh copy was hashed, the NAS lost power, and the file held zeros with its size, mtime and ctime intact. It was served in place of the intact original.

**Cause.** `openFile` called `sync_file_range`, which commits no extents and flushes no disk cache.

**Fix.** `openFile` calls `fdatasync`, on Linux and through `java.nio`. It does so for every read, not only for hashing, because a version that was served must not have other bytes later either.
Windows flushes only handles with write access, which hometree never takes, so it is unchanged.

**Cost.** One `fdatasync` for each open. On a clean file that took a median of 0.10 ms, and 0.8 ms at the 99th percentile, on a busy virtual disk with ext4. A busy hard disk was not measured.

**Test.** `cases/content/power_loss_leaves_zeroed_confirmed_copy.py`.

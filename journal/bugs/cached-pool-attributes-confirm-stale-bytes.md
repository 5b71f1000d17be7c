# Cached attributes of a pool confirmed old bytes

**Found by.** The independent test of the operator's tools.

**Symptom.** A file was rewritten on its branch of a mergerfs pool. Until the mount's attribute timeout, the owner confirmed the old version, and a running download completed with both.

**Cause.** `statx` returned the attributes in the kernel's cache.

**Fix.** The status of an open file or a single path is read with `AT_STATX_FORCE_SYNC`. `java.nio` has no such flag, so Linux before 5.6 is unchanged.

**Cost.** On FUSE and network mounts, each check of a read is a round trip to the driver or server: two for every 256 KiB.

**Test.** `cases/content/cached_pool_attributes_confirm_stale_bytes.py`.

# A pin skipped a disk with an equal source name

**Found by** the independent test of clients and connectors.

**Symptom.** A ready pin had no copy of a file on a second tmpfs.

**Cause.** `CacheDirectory.isOnSameDisk` compared the names of the mount sources.

**Fix.** Equal names count only for block devices; otherwise the mounts must be the same.

**Cost.** Files on another bind mount of a file system without a block device are copied.

**Test.** `cases/pins/pin_skips_disk_with_equal_source_name.py`.

# A pool beside its disks counted one file twice

**Found by** The independent test of the mount.

**Symptom.** After a move between two disks of a mergerfs pool, or on its exFAT disk, the only file was two confirmed copies.

**Cause.** Different inode hashes were taken as proof of separate storage. The pool's hash is outdated until its hourly scan, and exFAT has none.

**Fix.** Only [exact inodes](disk-under-two-drivers-counts-twice.md) separate files of volumes with a common origin. The guard gives a pool the volumes on its branches as origins, and marks its inodes as inexact.

If one volume holds both the pool and a branch, the pool's files are fingerprinted as those of a network mount, so that an equal name and mtime join them too. A fingerprint from before this fix gets that flag [at the next start](outdated-storage-counts-twice.md).

**Cost.** A copy on a disk of the pool that only the pool's volume lists is not counted beside one that a disk's volume lists.

**Test.** `cases/content/pool_beside_its_disk_counts_twice.py` and `volume_with_pool_and_disks_counts_twice.py`.

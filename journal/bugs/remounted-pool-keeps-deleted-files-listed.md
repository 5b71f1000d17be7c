# A pool that was mounted again kept deleted files listed

**Found by** the independent test of disks. Version 0.4.0 did not have it.

**Symptom.** After each mount of a mergerfs pool without `use_ino`, the files that were deleted meanwhile stayed listed until `volume accept`.

**Cause.** Such a pool has ctimes, but numbers its inodes anew at each mount. `isMarkerFromOtherDisk` took the new number of `.hometree` for proof of a copy.

**Fix.** On a pool or a share without birth times, that number counts only if the marker was written to a disk with birth times. A copy to it from a disk without them is therefore not detected.

**Test.** `cases/disks/remounted_pool_keeps_deleted_files_listed.py`.

# A lost disk of a pool other than mergerfs deletes its entries

**Found by.** The developer of the volume guard, by reading the code.

**Symptom.** One disk of an rclone union was unmounted, and its files were recorded as deleted.

**Cause.** The pool reports no error, and its mount entry names no disk.

**Not fixed.** The pool's capacity was tried as a sign. A union of two disks reported 51,200 blocks both before and 1 s after one was unmounted.
On ZFS and in a cloud the capacity also changes without a loss, which would block real deletions.

**Test.** The expected failure `cases/identity/lost_disk_of_other_pool_deletes_entries.py`.

**Later.** Fixed: see [Which disk is this?](../which-disk.md).

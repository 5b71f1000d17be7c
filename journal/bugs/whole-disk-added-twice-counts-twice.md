# One disk without birth times counted as two copies

**Found by.** The review of the fixes for copies.

**How it showed.** A second host added the disk after its `.hometree` was deleted, and `du` counted 4 of 2 files.

**Cause.** Equal inode hashes on any [two whole disks](drives-without-birth-times-share-storage.md) were a coincidence, and only the marker showed that they were one.

**Fix.** They are a coincidence only if one device had both disks mounted at once, each with its marker.

**Cost.** Two such drives with equal inode numbers count as one copy if different hosts fingerprint them, or if any earlier such drive of the host is absent then.

**Test.** `cases/content/whole_disk_added_twice_counts_twice.py`.

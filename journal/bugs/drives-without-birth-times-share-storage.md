# Two drives without birth times counted as one

**Found by** The independent test of the mount.

**Symptom.** Two new NTFS drives got the same `cp -a`. The second was `shared_storage`, and `du` showed half of the bytes.

**Cause.** Without birth times the hash covers inode number, size and mtime, which were equal.

**Fix.** Equal hashes are ignored between two marked volumes that are each a whole file system and have [no common origin](disk-under-two-drivers-counts-twice.md). Between directories they still count, since they may be hard links.

**Still open.** Such drives count as one if only a directory of either is a volume, or if either is write-protected. `cases/content/directories_without_birth_times_share_storage.py` shows the first.

**Cost.** One property for each such volume.

**Test.** `cases/content/drives_without_birth_times_share_storage.py`, `ReportTest.equalInexactInodesAreSeparateOnlyOnTwoWholeDisks`.

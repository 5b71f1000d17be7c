# A device with a full disk went back to an older version after a restart

**Found by.** The independent test of networks and reads.

**Symptom.** A laptop read a file's new version from the NAS, restarted, and served the old one from its cache.

**Cause.** If the store refused the served revision, it was kept only in memory. A full disk is also what keeps the listed version old.

**Fix.** The revision goes to a preallocated file, and returns to the store with the next successful write. If that file refuses it too, the read fails. Deleting the older cache entry was rejected, because a holder or a backup can serve that version as well.

**Cost.** 256 KB in the state directory. On a full Btrfs or ZFS, or after about 3,000 such files, a version that is not listed yet cannot be read.

**Test.** `full_disk_and_restart_serve_older_version.py`, `ServedRevisionLogTest`.

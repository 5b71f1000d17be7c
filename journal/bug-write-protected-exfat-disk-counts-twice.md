# An exFAT disk that was write-protected on one host counted twice

**Found by** The developer of the content fixes.

**Symptom.** One device indexed a locked card, and a second indexed it unlocked. Each file was two confirmed copies.

**Cause.** exFAT has no inode numbers, and the first host could write no marker, so nothing connected the volumes.

**Fix.** A volume without inode numbers shares the origin of the unmarked ones if it has a sampled file of one of them, with its path, size and mtime.

**Still open.** The volumes need the same root directory, and the second host must know the first one's origin when it fingerprints a file. This was read in the code and has no test.

**Cost.** A real copy of a locked card at the root of a FAT volume counts as no copy. Each batch of fingerprints on FAT reads up to 256 statuses for each unmarked volume.

**Test.** `cases/content/write_protected_exfat_disk_counts_twice.py`.

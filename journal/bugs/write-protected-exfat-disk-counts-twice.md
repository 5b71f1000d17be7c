# An exFAT disk that was write-protected on one host counted twice

**Found by** The developer of the content fixes.

**Symptom.** One device indexed a locked card, and a second indexed it unlocked. Each file was two confirmed copies.

**Cause.** exFAT has no inode numbers, and the first host could write no marker, so nothing connected the volumes.

**Fix.** Before it fingerprints a file without an inode number, `UnmarkedDiskMatcher` connects its volume with each unmarked one that has a record of that size and mtime at the same path of the disk.
The recorded roots align the paths, since either host may have added a subdirectory.

If both hosts hash the file before they sync, neither knows the other's volume then. `UnmarkedDiskSearch` therefore repeats the match on the records whenever a fingerprint without an inode arrives.
It needs no disk, and the first of the two hosts to receive the other's records connects the volumes. Until that step of its comparer, its status says `comparing`.

**Rejected.** Joining by name and mtime in the groups would cover that, but would count no FAT backup of a locked card. Groups cannot compare paths, because a renamed directory does not rebuild them.

**Cost.** A real copy of a locked card at the root of a FAT volume, or in a directory with the name of the card's mount point, counts as no copy.

**Test.** `cases/content/write_protected_exfat_disk_counts_twice.py`, `locked_exfat_card_from_other_directory_counts_twice.py` and `locked_exfat_card_before_sync_counts_twice.py`.

# A disk that was swapped during a pass put its files into the volume

**Found by** the simulator: `DISKS` seeds 90023856, 90030783, 90031240, 90037319, 90049342, 90052152, 90054596 and 90072470 on `5ebc067d`.

**Symptom.** Every device listed a file of the other disk until the right one returned. In 90049342 a file kept the other disk's mtime for good.

**Cause.** Entries are read by path, in three places without a sufficient check of the disk.

| Reading | Was checked | Fix |
|---|---|---|
| Single names | Before the pass, and before a commit with a scan position | Every commit of entries checks the disk first |
| A listing | Only afterwards, when the right disk could be back | The directory's identity is compared before it too |
| The mtime of a renewed content version | Never | It is used only if the inode is the baseline's |

A disk that was swapped and swapped back between a check and the next commit still left an entry. `readChildStatus` now reads a single name through a descriptor of its directory, whose identity it tests.
Other systems test the directory by path directly after the reading, as a listing does. All FAT roots have one identity, so there the scan after the unmount's notification removes the entry.

**Cost.** One `stat` for each listed directory and notified name, and one read of the marker for each commit. Not measured.

**Test.** `OutdatedObservationTest`, with an expected failure for FAT. The added system calls change a seed's random draws, so the seeds prove nothing.

**Later.** Fixed for FAT too: see [Which disk is this?](../which-disk.md).

# A directory of an exFAT disk and the whole disk counted as two copies

**Found by.** The independent test of the mount.

**Symptom.** One device added `Photos` and another the whole disk, or both added a write-protected card. The only file was two confirmed copies.

**Cause.** Only the marker in a new volume's own root [connected it with another](exfat-disk-on-two-devices-counts-twice.md).

**Fix.** Before a file without a stable inode gets a fingerprint, `VolumeOrigins` adds the markers of all directories above it to its volume's `origin`, which is now a list. All such volumes without a marker share one origin.

**Still open.** A disk that was write-protected on its first host and writable on its second counts twice until it has returned to the first.

**Cost.** Equal files count once on two FAT disks that both hold a copy of one marker, or are both write-protected and unmarked.

**Test.** `cases/content/exfat_directory_and_disk_count_twice.py`.

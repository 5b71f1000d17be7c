# One disk under two drivers counted twice

**Found by** The independent test of the mount.

**Symptom.** An ext4 disk was added on one device, and through fuse2fs under another name on a second. Its only file was two confirmed copies.

**Cause.** The drivers gave different identities, which were taken as proof of separate storage.

**Fix.** Each volume has an `InodeEvidence`. In volumes with a common origin, equal files are separate only if neither volume is inexact. So that a backup with a copied marker still counts, the marker records its directory's inode number, and one with another number is no origin.

An overlay with `xino=on` changes inode numbers too. Its files take the inode of the file on the layer, if the mount options name that by an absolute path which the device can access.
Otherwise the layer number is removed from the upper bits of the inode number: `cases/content/overlay_with_relative_paths_counts_twice.py`.

Windows and macOS share no inode numbers, so the marker also holds its directory's birth time, which decides if only one side has an inode number. This was tested on the marker alone, without either system.

**Still open.** A copied-up file keeps the lower file's number, so it counts twice beside an upper directory that the device cannot locate: `cases/content/overlay_beside_relative_upper_directory_counts_twice.py`.
Joining such files by name and mtime would hide the real copies in every container's root.
A second volume that was added over a marker of 0.2.0, as on NTFS between Windows and macOS, also counts twice: `ReleasedMarkerTest`. Its records equal those of a backup with a copied marker, and the first marker is overwritten.

**Cost.** Markers of 0.2.0 and of Windows have no inode number. A backup that includes one, on a file system with ctimes and without birth times, counts as no copy. So does a copy between Windows and another system that keeps the marker and its birth time.

**Test.** `ReportTest.countsADiskUnderTwoDriversOnce`, `WindowsMarkerTest` and `cases/content/overlay_beside_lower_directory_counts_twice.py`. The kernel's driver and fuse2fs were run by hand, in both orders.

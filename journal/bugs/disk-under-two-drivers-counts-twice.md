# One disk under two drivers counted twice

**Found by** The independent test of the mount.

**Symptom.** An ext4 disk was added on one device, and through fuse2fs under another name on a second. Its only file was two confirmed copies.

**Cause.** The drivers gave different identities, which were taken as proof of separate storage.

**Fix.** Each volume has an `InodeEvidence`. In volumes with a common origin, equal files are separate only if neither volume is inexact. So that a backup with a copied marker still counts, the marker records its directory's inode number, and one with another number is no origin.

An overlay with `xino=on` changes inode numbers too. Its files take the inode of the file on the layer, if the mount options name that by an absolute path which the device can access.
Otherwise the layer number is removed from the upper bits of the inode number: `cases/content/overlay_with_relative_paths_counts_twice.py`.

Windows and macOS share no inode numbers, so the marker also holds its directory's birth time, which decides if only one side has an inode number. This was tested on the marker alone, without either system.

A marker of 0.2.0 has neither. It counts as the same disk's unless its file was created after its mtime, which only a copy is.

A copied-up file keeps the lower file's number, and no system call reports the upper one. If no accessible layer has a file, and its handle from `name_to_handle_at` names a lower layer, it is joined by name and mtime like a file on a network mount.
Doing so for every file would hide the real copies in every container's root; the handle exempts those that were created in the overlay.
That alone also joined a copied-up file with its lower file, a real copy. A relative layer is therefore first tried below each ancestor of the mount point, and accepted if the file has the same ctime there.

**Still open.** Linux gives such handles from 6.6 on. Before that, a copied-up file counts twice beside an upper directory that the device cannot locate. `OverlayCopyTest` simulates that as an expected failure.

**Cost.** Markers of 0.2.0 and of Windows have no inode number. A backup that includes one, on a file system with ctimes and without birth times, counts as no copy. So does a copy between Windows and another system that keeps the marker and its birth time, and [some with a marker of 0.2.0](backup-with-released-marker-is-no-copy.md).
A file from a lower layer of an overlay without accessible layers is no copy of another with its name and mtime.

**Test.** `ReportTest.countsADiskUnderTwoDriversOnce`, `WindowsMarkerTest`, `ReleasedMarkerTest`, `cases/content/overlay_beside_lower_directory_counts_twice.py` and `overlay_beside_relative_upper_directory_counts_twice.py`. The kernel's driver and fuse2fs were run by hand, in both orders.

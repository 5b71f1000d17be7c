# One disk under two drivers counted twice

**Found by** The independent test of the mount.

**Symptom.** An ext4 disk was added on one device, and through fuse2fs under another name on a second. Its only file was two confirmed copies.

**Cause.** The drivers gave different identities, which were taken as proof of separate storage.

**Fix.** Each volume has an `InodeEvidence`. In volumes with a common origin, equal files are separate only if neither volume is inexact. So that a backup with a copied marker still counts, the marker records its directory's inode number, and one with another number is no origin.

**Still open.** An overlay with `xino=on` beside its lower directory, and an NTFS disk between Windows and macOS, are not covered. Neither has a test.

**Cost.** Markers of 0.2.0 and of Windows have no inode number. A backup that includes one, on a file system with ctimes and without birth times, counts as no copy.

**Test.** `ReportTest.countsADiskUnderTwoDriversOnce`. The kernel's driver and fuse2fs were run by hand, in both orders.

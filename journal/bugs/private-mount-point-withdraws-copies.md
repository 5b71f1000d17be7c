# A private mount point withdrew the copies of its unmounted disk

**Found by.** The independent test of the fixes for copies.

**Symptom.** A nested or read-only disk was unmounted from a directory that the device may not enter. Its files left `duplicates`, and their reads got 409 or 503 although a confirmed copy was present.

**Cause.** [`UnscannedCopies`](unscanned-file-stays-confirmed-copy.md) marked a file after any denied access, without checking that its disk was there. `VerifiedFiles` refused its read for the same reason.

**Fix.** Both ask `AbsentDisks` whether the root or a mount point above the file has another identity than the recorded one.

**Cost.** After a denied access, one status for the root and each mount point above the file. If the mount point's parent is private too, the disk may be present, and its files are still marked.

**Test.** `cases/content/private_mount_point_withdraws_copies.py`.

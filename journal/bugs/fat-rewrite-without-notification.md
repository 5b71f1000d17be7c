# A rewrite on FAT went unnoticed while nothing watched

**Found by.** The review of the limits that the manual admits.

**Symptom.** A program kept the size and mtime while hometree was stopped or the drive was elsewhere. The new bytes were served under the old version.

**Cause.** Only a new inode number raised doubt. It stays over a restart, and a FUSE driver can hand out the same one at the next mount.

**Fix.** A baseline without a ctime matches only while it has `WATCHED`, which is cleared at a start and whenever the scanner stops. The next pass marks the file unverified.
In a directory without a watch, or after a lost notification, the [comparison of checksums](two-contents-under-one-version.md) finds it. Doubting every such file at each rescan was rejected, because all would be hashed again each time.
A new mtime within FAT's rounding of the recorded one also passed for no change. It now does so only after a start, a remount, a rename or a copy.

**Cost.** On FAT, compared files are hashed again after every start, and the first read of any other file makes a new version.

**Test.** `FatRewriteTest.rewriteWhileStoppedIsNotServedAsOldRevision`, `rewriteWhileUnpluggedIsNotServedAsOldRevision` and `rewriteWithinMtimeRoundingIsListedBeforeItIsRead`; `HiddenWriteTest`.

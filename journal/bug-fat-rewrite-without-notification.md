# A rewrite on FAT went unnoticed while nothing watched

**Found by.** The review of the limits that the manual admits.

**Symptom.** A program kept the size and mtime while hometree was stopped or the drive was elsewhere. The new bytes were served under the old version.

**Cause.** Only a new inode number raised doubt. It stays over a restart, and a FUSE driver can hand out the same one at the next mount.

**Fix.** A baseline without a ctime matches only while it has `WATCHED`, which is cleared at a start and whenever the scanner stops. The next pass marks the file unverified.
A directory without a watch, and a lost notification, still hide such a write until then.

**Cost.** On FAT, compared files are hashed again after every start, and the first read of any other file makes a new version.

**Test.** `FatRewriteTest.rewriteWhileStoppedIsNotServedAsOldRevision` and `rewriteWhileUnpluggedIsNotServedAsOldRevision`.

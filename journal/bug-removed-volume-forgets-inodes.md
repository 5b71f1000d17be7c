# A restored volume misses changes that only an inode or ctime shows

**Found by** the independent test of the core with real files. **Open.**

**Symptom.** Between `volume remove` and `volume restore`, a file was renamed and got a new ID. A photo whose date was edited with an equal size and mtime kept its old date until it was read.
A rename during a reinstallation, or of a file newer than a restored backup, changes the ID too.

**Cause.** Inodes and ctimes are only in the local baselines, which a removal deletes.

**Fix.** None has been tried. Keeping the baselines of a restorable volume should cover the removal, but not a lost state directory.

**Tests.** The expected failures `ReplacedNameTest.renameInARemovedVolumeKeepsTheId` and `CaptureDateTest.dateEditThatKeepsSizeAndMtimeInARemovedVolumeIsRead`.

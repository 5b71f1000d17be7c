# A restored volume misses changes that only an inode or ctime shows

**Found by** the independent test of the core with real files. **Open** for a lost state directory.

**Symptom.** Between `volume remove` and `volume restore`, a file was renamed and got a new ID. A photo whose date was edited with an equal size and mtime kept its old date until it was read.
A rename during a reinstallation, or of a file newer than a restored backup, changes the ID too.

**Cause.** Inodes and ctimes are only in the local baselines, which a removal deleted.

**Fix.** A restorable volume keeps its baselines, as it already did when another device removed it. Searches by inode skip removed volumes.
A reinstallation or restore loses the baselines themselves, and no peer has the inode of a file without annotations.

**Cost.** About 23 bytes in the store for each entry, and its slot in memory, until an overlapping volume is added.

**Tests.** `ReplacedNameTest.renameInARemovedVolumeKeepsTheId` and `CaptureDateTest.dateEditThatKeepsSizeAndMtimeInARemovedVolumeIsRead`. The expected failure is `ReplacedNameTest.renameDuringAReinstallationKeepsTheId`.

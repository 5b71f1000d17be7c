# A directory that was emptied before a reinstallation kept its entries

**Found by.** The full-size check on one machine, in every run with a wipe.

**Symptom.** A wiped laptop added its volume again. 38 of 444,441 listed files had been moved or deleted meanwhile, and no rescan removed them. Each had been the last entry of its directory.

**Cause.** `MountPoints` took any emptied directory without a baseline for the mount point of an absent disk. That guess is needed only for records of 0.2.0, which did not replicate mount points.

**Fix.** A scan position ends in `/m` once the volume's mount points are recorded: from its creation, or from the first change after a full pass that met no absent disk. The guess applies only without that mark.

**Still open.** Records that only 0.2.0 has scanned cannot tell the two cases apart. Such a directory is listed as a problem, and `volume accept` deletes its entries.

**Test.** `EmptiedDirectoryTest`. Its `reinstalledDeviceDeletesEntriesThatOnlyTheReleaseScanned` is expected to fail.

**Later.** No rule can tell the remaining case from an absent disk: see [Which disk is this?](../which-disk.md).

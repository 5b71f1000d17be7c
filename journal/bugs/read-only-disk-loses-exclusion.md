# A read-only disk lost its exclusion at another mount point

- **Found by** the independent test of exclusions and access.
- **Symptom.** After `volume remove` and `volume add` at a new mount point, the excluded directory was shared.
- **Cause.** The lists of earlier volumes were rebased by the absolute paths of their roots only.
- **Fix.** `EarlierVolumes`: a new volume inherits the list of a removed one whose name it takes, and any directory that it has at a suffix of the old path, from the device's lists or the household's.
- **Test.** `read_only_disk_loses_exclusion_when_added_again.py` and `ExcludedDirectoryTest.diskWithoutItsListKeepsTheExclusionAtAnotherMountPoint`.

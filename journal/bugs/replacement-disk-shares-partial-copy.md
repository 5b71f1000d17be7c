# A replacement disk shared a partial copy of an excluded directory

- **Found by** the developer of [the preceding fix](replacement-disk-with-files-loses-exclusions.md).
- **Symptom.** A new disk with a manual and a part of the excluded directory was added under the removed volume's name. Every device listed that directory.
- **Cause.** Beside only new names, a directory at the excluded path counted as unrelated unless it had most sampled files. A partial copy may have none of them.
- **Fix.** It now inherits the exclusion unless the sample refutes a copy. A sample of under seven files has every file of the top level, so a directory with another top-level file and none of the sampled names is unrelated.
- **Cost.** An unrelated disk under a removed volume's name more often needs `volume include` for a directory with the excluded one's path. The names below that directory would decide more cases, but tombstones do not retain them, and `--exclude` never records them.
- **Test.** `ExcludedDirectoryTest.replacementDiskWithAPartialCopyKeepsTheExclusion`.

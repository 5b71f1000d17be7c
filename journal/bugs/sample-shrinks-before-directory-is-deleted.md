# A renamed directory lost its annotations on a new host

**Found by** the simulator: `DISKS` seed 1288, while that scenario was written.

**Symptom.** A directory was annotated on another device and renamed, and its drive changed host before a scan. The note was listed as missing.

**Cause.** The new host knew the inode of one file, and moved that record first. A round of matching then sampled the old directory without it, and the rest was too little to match.

**Fix.** A sample is not replaced while its directory is absent from the disk. The seed no longer replays.

**Cost.** One `stat` per changed sample.

**Test.** `CombinedChangesTest.directoryKeepsItsSampleWhileANewHostMovesItsFilesToItsNewName`.

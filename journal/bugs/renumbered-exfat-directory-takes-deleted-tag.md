# A deleted file's tag reaches an unrelated file after exFAT is remounted

**Found by** the independent test of the fixes for portable drives.

**Symptom.** One host has an exFAT drive mounted through FUSE. `album2/raw` is deleted with its tagged file `cover`. After a later remount, `album3/raw/cover`, which has another size and content, can get that tag, and its ID can change. It did not happen on ext4.

**Cause.** The driver assigns inode numbers anew at each mount. Probably an equally named directory gets the deleted one's number, and the scanner takes it for that directory's return.
Simulating that reuse gives the same symptom, and an unused number does not. The numbers of the real driver were not compared.

**Open.** No fix was attempted: it was found too shortly before the release to test a change to the matching of directories.

**Test.** The expected failure `RemountedFatTest.directoryWithReusedInodeNumberGetsNoTagOfDeletedFile`, and its control `directoryWithUnusedInodeNumberGetsNoTagOfDeletedFile`.

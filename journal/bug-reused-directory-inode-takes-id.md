# A directory with a reused inode number took a moved one's ID

- **Found by** the simulator: `DISKS` seed 97000093, on a build shortly after `e835de51`.
- **Symptom.** On a disk without birth times, a directory moved to another volume. Its note landed on an unrelated new directory that held a copy of one of its two files.
- **Cause.** The new directory reused the inode number. `MoveDetector` confirmed the rename by the names, sizes and mtimes of half of the children, which copies have too.
- **Fix.** Half of the children must have kept their inodes. Otherwise the rule of pools applies: most of the recorded files, and mostly recorded names. The seed passes with the fix as a patch.
- **Rejected.** Requiring the inodes always: a driver that invents inode numbers may retain the directory's and forget those of its files.
- **Cost.** Up to 16 more status reads per renamed directory on such a disk, and a bounded comparison of the subtree if the inodes differ.
  A new directory still takes the ID if it is mostly a copy of the old one, or if the copied files reuse the inode numbers of their originals too. A rename leaves the same disk.
- **Tests.** `AmbiguousIdentityTest.directoryWithAReusedInodeAndACopiedFileTakesNoId` and `renamedDirectoryWhoseFilesGotNewInodesKeepsItsId`. `completeCopyWithAReusedInodeTakesNoId` is an expected failure.

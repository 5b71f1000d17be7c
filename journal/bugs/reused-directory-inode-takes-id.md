# A directory with a reused inode number took a moved one's ID

- **Found by** the simulator: `DISKS` seed 97000093, on a build shortly after `e835de51`.
- **Symptom.** On a disk without birth times, a directory moved to another volume. Its note landed on an unrelated new directory that held a copy of one of its two files.
- **Cause.** The new directory reused the inode number. `MoveDetector` confirmed the rename by the names, sizes and mtimes of half of the children, which copies have too.
- **Fix.** Half of the children must have kept their inodes. Otherwise the rule of pools applies: most of the recorded files, and mostly recorded names. The seed passes with the fix as a patch.
- **Rejected.** Requiring the inodes always: a driver that invents inode numbers may retain the directory's and forget those of its files.
- **Cost.** Up to 16 more status reads per renamed directory on such a disk, and a bounded comparison of the subtree if the inodes differ.
  A new directory still takes the ID if it is mostly a copy of the old one, or if the copied files reuse the inode numbers of their originals too. A rename leaves the same disk.
- **Tests.** `AmbiguousIdentityTest.directoryWithAReusedInodeAndACopiedFileTakesNoId` and `renamedDirectoryWhoseFilesGotNewInodesKeepsItsId`. `completeCopyWithAReusedInodeTakesNoId` is an expected failure.

## Generations

ext2, ext3, ext4 with 128-byte inodes, XFS v4 and NFS have no birth times, but the handle from `name_to_handle_at` differs for each use of an inode number.

| Option (only the last was built) | Verdict |
|---|---|
| Put it into the identity | Every stored baseline and the root in every marker would stop matching at the upgrade |
| A column of the baselines | 4 bytes for each entry of every file system |
| 24 bits of its hash in the unused bits of a baseline's flags | Chosen. If both sides have one it decides, in both directions; a baseline of 0.3.0 has none until the next full pass |

It costs one system call per directory on those file systems. An NFS server whose handles change with a rename gives the directory a new ID, and its annotations follow by the sample.
`cases/identity/reused_directory_inode_takes_id.py` runs on ext4 with 128-byte inodes; XFS v4 and NFS were not run. About half of the simulator's disks without birth times have generations.

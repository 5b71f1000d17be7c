# An open directory of the mount followed its path

**Found by** the independent test of the mount.

**Symptom.** `tar` of `daily.0` archived files of two snapshots when the owner rotated them.

**Cause.** A directory's node was only a path.

**Fix.** A node belongs to one directory ID. After a lookup or listing below it, `DirectoryPaths` confirms the path unless the tree is unchanged, or finds the new one by the ID.

**Cost.** A second request per lookup while the tree changes. A shell must enter a directory again that was deleted and created anew, as on a disk.

**Test.** `FuseMountTest.workingDirectoryStaysOnItsDirectoryWhenAnotherTakesItsName`.

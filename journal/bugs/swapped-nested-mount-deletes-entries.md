# Another disk at a nested mount point deleted the first one's entries

**Found by.** The independent test of disks and annotations.

**How it showed.** A second drive with one equal top-level name was mounted where the first had been. The first drive's entries were deleted, and an unrelated
photo got a note. A `mkdir` in the empty mount point, or removing its parent, deleted them too.

**Cause.** One equal name counted as recognition. The check did not run at all if the identity was unchanged, although the roots of all FAT disks have one
identity. A deletion looked for a mount point only at the top of the deleted subtree.

**Fix.** `RecordedFiles` requires half of a sample of up to 256 recorded files to agree in path, size and mtime. One agreeing file was rejected as the rule,
because drives of one vendor ship with equal files. An identity that is not unique counts only while the disk stays mounted, and nothing below a refused mount
point is opened. `MissingEntries` keeps mount points with their ancestors.

**Cost.** A disk without a unique root identity, on which most files were changed or moved while it was away, needs `volume accept`.

**Test.** `MountsTest`: `otherDiskAtMountPointDeletesNothing`, `otherFatDiskAtMountPointDeletesNothing`, `changesAroundEmptyMountPointDeleteNothing`.

# A file with a new hard link was missing from its moved directory

**Found by** the simulator: `FILES` seed 70092101 on `d1ff9c5b`.

**Symptom.** On an unwatched volume, a file got a hard link and its directory was moved. One pass moved the file's record to the link, and the tree lacked the file at its own name.

**Cause.** `EntryMatcher` skipped a name whose baseline matched, although a pending edit was moving that record away.

**Fix.** Such a name is read again after the commit.

**Open.** The ID still goes to the link, which [shares the annotations](hard-link-takes-annotations-of-moved-directory.md) (`IdentityLimitsTest.fileInAMovedDirectoryKeepsItsTagBesideANewHardLink`). No fix was tried; the move would have to wait until the pass has listed all directories.

**Cost.** One hash lookup per listed file. Not measured.

**Test.** `ReplacedNameTest.fileWithANewHardLinkIsListedInItsMovedDirectory`.

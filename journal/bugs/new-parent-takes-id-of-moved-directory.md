# A new parent took the ID of the directory that moved below it

**Found by** the independent test of volumes.

**Symptom.** After `mv Wedding Photos; mkdir Wedding; mv Photos Wedding` between two scans, the new `Wedding` had the ID, note and album link.

**Cause.** `ReplacementResolver` keeps the ID at a name whose old inode it has not found, and lists a replaced directory only after that.

**Fix.** For an annotated directory, `NestedDirectoryMoves` first searches up to 64 directories below the name. If the inode is there, the record is deleted, and the listing revives it with its entries.

**Cost.** Those listings, and two revisions for each entry below the directory. Not measured. A directory without annotations still leaves its ID with the name.

**Test.** `DirectoryEvidenceTest.directoryKeepsItsIdBelowANewOneOfItsOldName`.

# A directory matched by the names and sizes of its files

**Found by** the independent test of disks and annotations.

**Symptom.** New scans with the names and sizes of a moved directory's files gave their directory its note.

**Cause.** `DirectoryMatcher` took any recent mtimes for those of a copy that had lost the original's.

**Fix.** Such a copy is written before its source is deleted, so the mtimes must precede the arrival of the deletion, with 10 s of slack.

**Cost.** A directory that is restored later, under another name and without its mtimes, is listed as missing.

**Test.** `ContraryEvidenceTest.newDirectoryGetsNothingFromOneThatHasMoved`.

# A copy on a drive restored another file's outdated revision

**Found by** the independent test of the change that caused it. No release had it.

**Symptom.** A host recorded an edit, and the drive left before its bundle was rewritten. The next host recorded the file's rename, and a copy at the old name with the same mtime. The renamed file was edited elsewhere.
Back on the first host, the copy lost its ID, and its tag moved to the renamed file. A file that had been ignored meanwhile was listed again for a moment.

**Cause.** [`OutdatedWinnerRepair`](earlier-host-outranks-later-scan.md) rewrote any losing revision that had the path, size and mtime of a file.

**Fix.** It skips a file that is ignored, or that a winner already describes.

**Cost.** For each such file, one lookup among its directory's records and one evaluation of the ignore rules.

**Test.** `OutdatedWinnerTest.copyAtPathOfLosingRevisionKeepsItsIdAndTag` and `losingRevisionOfIgnoredFileIsNotRestored`.

# An unrelated directory of the same name matched by file names and sizes

**Found by** the independent test of volumes.

**Symptom.** A hidden `Scans` was deleted. A later `Scans`, with other scans of the same names and size, became hidden.

**Cause.** Under an equal name, `DirectoryMatcher` tested neither mtimes nor the number of files.

**Fix.** If all sampled files have one size, and the mtimes are neither equal nor those of a move, the candidate must have fewer than eight children, half of them sampled.

**Cost.** Such a directory is listed as missing if a copy without mtimes appears after its deletion. A sample has no digests, so a small unrelated directory with the same names and sizes still matches.

**Test.** `DirectoryEvidenceTest.laterNamesakeWithFilesOfAFixedSizeDoesNotMatch`.

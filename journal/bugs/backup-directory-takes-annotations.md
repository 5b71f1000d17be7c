# `rsync -b --backup-dir` left the annotations on the backup

**Found by** an independent test.

**Symptom.** After rsync had moved `docs/f` to `backup/docs/f` and written a new `docs/f`, only the backup had the tag.

**Cause.** `KeptOriginalMatcher` required the original in or below its directory, and a new mtime.

**Fix.** A directory with the name of the former one counts too, and then any mtime after that of the original, if [both ctimes are from one clock tick](import-gets-annotations-of-archived-file.md). The backup's name may have a `--suffix`, which the first fix missed. A file at the top of the destination, or on FAT, is [still missed](undecidable-moves.md).

**Cost.** Moving `inbox/f` to `archive/inbox/f` shares its annotations with a new `inbox/f` that follows within 10 ms.

**Test.** `KeptOriginalTest.originalInAMirrorOfItsDirectorySharesAnnotations`.

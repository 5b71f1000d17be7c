# A file that was no longer ignored got an unrelated file's tags

**Found by** the independent test of the core with real files, as a lead that was then reproduced on real processes.

**Symptom.** A file was swapped with an ignored copy of a tagged file. The tagged original was deleted, so the copy inherited its tags. When the ignore rule was removed, the swapped file had them too.

**Cause.** The swap looked like a save, so the copy took the file's ID. `AssumedSaves` returns such an ID to the old inode unless it was annotated since, and judged that by timestamps alone. Inherited annotations are older than the save.

**Fix.** Annotations that an edge has added since the save count as later if their entry has the size of the replacement and not that of the replaced file. With equal sizes, timestamps still decide.

**Test.** `ContraryEvidenceTest.fileThatWasSwappedWithAnIgnoredCopyGetsNothingFromItsOriginal`. `fileThatWasSwappedWithAnIgnoredCopyOfEqualSizeGetsNothingFromItsOriginal` is expected to fail.

**Related lead.** An ignored entry counts as deleted. Ignoring a tagged empty directory therefore passed its tag to one of that name that had just stopped being ignored, exactly as `rmdir` did. That is the known issue of [matches by name](../../docs/matching.md#how-annotations-follow-a-file).

# An older file with a new hard link got the annotations of a long-deleted one

**Found by** the simulator: `FILES` seed 90065416 on `5ebc067d`.

**Symptom.** A file was renamed to a path that had been vacant for two days, and linked. It got the annotations of the deleted file.

**Cause.** The link took its ID and history. The new record was dated by its mtime, which was close to the deletion.

**Fix.** `PathMatcher` refuses a file whose inode was recorded over 10 minutes earlier. A later sweep found the same with a copy in place of the link, so it also stores that an unrelated file has taken the path.

**Cost.** None measured.

**Test.** `ChainedChangesTest`: `olderFileWithANewHardLinkDoesNotMatchAVacantPath` and `pathThatAnUnrelatedFileHasTakenMatchesNoCopyByItsMtime`.

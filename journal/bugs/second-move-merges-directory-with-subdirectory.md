# A second move merged the annotations of a directory and its subdirectory

**Found by** the independent test of the core with real files.

**Symptom.** A tagged `trip` moved to another volume, and most of its files went into `trip/rejects`. After a second move on that day, both directories had all annotations.

**Cause.** The sample of the first, deleted `trip` matched the new `rejects`. Its files had new IDs, so no history showed that they had been moved in.

**Fix.** Under another name, `DirectoryMatcher` refuses a directory if another member has the files at the end of its path, or an ancestor has another member's sample.

**Cost.** Up to 16 lookups for each member and ancestor of such a match.

**Test.** `ContraryEvidenceTest.subdirectoryIntoWhichFilesWereSortedGetsNothingInASecondMove`.

# A scan was quadratic in tagged files of one name

**Found by** the independent test of scale and limits.

**Symptom.** 5,000 tagged `cover.jpg` were not listed within 60 s of a move.

**Cause.** For each new file, `IdentityMatcher.findReturnedEntry` described every deleted entry of that name.

**Fix.** `SourceIndex` has a key for the path. A directory's move adds the new paths of the sources below it.

**Cost.** A round after a directory's move walks up from each source.

**Test.** `cases/limits/scan_is_quadratic_in_tagged_namesakes.py`.

# A new directory took the album link of one that had moved

**Found by** the independent test of disks and annotations.

**Symptom.** After `Import` moved to another device, a new `Import` with another `IMG_0001.JPG` got its ID, note and link.

**Cause.** `ReturnedEntries` and `PathMatcher` took one sampled name for the directory's return.

**Fix.** Both use `PathMatcher.isSampledFile`: the size must be equal, and the mtime too once the directory has moved elsewhere.

**Cost.** A directory that returns late with every sampled file resized is listed as missing.

**Test.** `ContraryEvidenceTest.newDirectoryGetsNothingFromOneThatHasMoved`.

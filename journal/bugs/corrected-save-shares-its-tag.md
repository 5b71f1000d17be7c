# A corrected save returned a tag to the unrelated file

**Found by** repeated runs of the scan tests under load.

**Symptom.** `SaveOrMoveTest.swappedFileThatReturnsFromTheTrashTakesItsTagBack` timed out now and then. It passed only if the correction came after the test's last hashing.

**Cause.** The scanner took another file for a save, and moved the ID when the original inode turned up. The other file got a new ID at its path. Once it was hashed, `ReplacedContentMatcher` took it for the target of a move of the record's previous content. It compared the inode's name only with the record's new name.

**Fix.** An inode that still has the name of the replaced revision has not moved, so its content is not matched.

**Cost.** None.

**Test.** The same test, which now hashes after the correction and checks again.

# A swap of equal sizes and mtimes was not followed without inodes

- **Found by** the simulator, shortly before `3e90c2b2`.
- **Symptom.** A device was reinstalled during a swap of two such files. The annotations stayed only at the name.
- **Cause.** Only the digests changed, and `ReplacedContentMatcher` searched for a file's previous content only after a new size or mtime.
- **Fix.** It also searches after a new content version with another digest. A file of the same volume matches if it has the previous digest and mtime, and its own content version was renewed within 10 minutes.
  Both files then share the annotations, as after [any move that may be a save](../saves-or-moves.md).
- **Rejected.** Matching a renewal of any age: renaming an unhashed copy renews it too, so an edit that keeps size and mtime would annotate old copies.
- **Cost.** After such a change, the volume's unhashed files of that size and mtime are hashed. A swap whose two files are verified more than 10 minutes apart [needs an earlier digest of both](slow-verification-hides-a-swap.md).
- **Tests.** `SparseEvidenceTest.reinstalledDeviceFollowsASwapOfEqualSizesAndMtimesWithoutInodes` and `saveThatKeepsSizeAndMtimePassesNothingToARecentCopy`.

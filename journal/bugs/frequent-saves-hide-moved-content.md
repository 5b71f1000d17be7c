# Annotations did not follow content whose old name was saved often

**Found by** the simulator: `FILES` seed 41000193 on `bf24f69`.

**Trace.** The annotated `file2` was swapped to `rotated9`. Before a scan, a branch switch deleted that name and rewrote `file2`, which was recorded as a save.
180 ms later the old content returned at `rotated9` with a new inode. `file2` then got five more revisions within a second. The rating stayed with the name.

**Cause.** `ReplacedContentMatcher` needed the revision before the save, and a disk entry retains four.

**Fix.** For older saves it reads the anchor's history. The next anchor, or else the oldest retained revision, dates the save. Such content matches only within the window of a move, and not if the inode outlasted the save.

**Cost.** A round examines up to 32 earlier contents of a changed member instead of four.

**Test.** `SparseEvidenceTest.tagFollowsContentWhoseNameIsSavedOftenBeforeTheTargetIsHashed`.

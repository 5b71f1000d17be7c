# A mirrored renumbering merged the annotations of a whole series

**Found by.** The independent test of disks and annotations.

**How it showed.** After `rsync -a` had mirrored a renumbered series of 20 tagged photos, each had the tags of the others, and their album listed one.

**Cause.** Each name was replaced, and its former content appeared at the next name. `ReplacedContentMatcher` connected each such pair, and the edges formed one component.

**Fix.** The former content of a file that still exists is a guess, and joins no entry that has annotations. Each name keeps its own.

**Cost.** Such a mirror leaves the annotations at the names, as after saves, and not with the photos.

**Test.** `cases/disks/mirrored_renumbering_merges_annotations_of_all_photos.py`, `SaveOrMoveTest.formerContentOfASavedFileJoinsNoAnnotatedCopy`.

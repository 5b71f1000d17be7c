# An imported photo got the annotations of an archived one

**Found by** the independent review of [the fix for `rsync --backup-dir`](backup-directory-takes-annotations.md). No release had it.

**Symptom.** After `mv import/100CANON/* 2020/100CANON` and an import within 10 s, the new `import/100CANON/IMG_0001.JPG` had the note of the moved one.

**Cause.** `KeptOriginalMatcher` took any move between two directories of one name for a backup, if a newer file followed within the window of a save.

**Fix.** rsync links the original into the backup directory and renames the new version over it, which sets both ctimes. They must now be at most one clock tick, 10 ms, apart.

**Cost.** FAT has no ctimes, so there rsync leaves the annotations on the backup, as in 0.2.0. A script that takes under 10 ms for both steps [still shares them](undecidable-moves.md#other-histories-that-leave-the-same-records).

**Test.** `KeptOriginalTest.importAfterAMoveIntoAMirrorGetsNoAnnotations`.

# A file that moved to a slow clock and was saved lost its tag

**Found by** a tester of 0.4.0.

**Symptom.** A tagged file moved to a NAS whose clock was 15 minutes behind, and was saved there before the sync. Its tag was listed as missing.

**Cause.** `ContentMatcher.computeEarliestMoveMillis` corrected the time at which the source was last seen only for a local clock that is ahead, so the save seemed to precede the move.

**Fix.** It subtracts the measured lead of the author's clock.

**Test.** `cases/volumes/slow_clock_loses_tag_of_moved_and_saved_file.py`.

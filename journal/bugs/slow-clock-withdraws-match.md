# A host whose clock was behind withdrew a correct match

**Found by** the simulator: `DISKS` seed 5464.

**Symptom.** A file was detached from its deleted predecessor, and moved again. Its annotations became missing.

**Cause.** `MatchVetoes` limited the time of the file's deletion to the clock, but not that of the predecessor's, which then seemed to have outlived it.

**Fix.** It compares the recorded timestamps.

**Cost.** None measured.

**Test.** `ContraryEvidenceTest.detachedPredecessorDoesNotBlockAMoveAfterTheClockWasSetBack`.

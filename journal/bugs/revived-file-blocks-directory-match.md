# A revived ID kept a directory's annotations from following its move

**Found by** the simulator: `FILES` seed 70007382 on `7d986fa0`.

**Symptom.** A directory moved to another device under a new name. Its subdirectory had come from that volume, and revived its old ID there. The directory's rating stayed missing.

**Cause.** `DirectoryMatcher` refuses a candidate whose children were moved in from a live directory, and counted the parent from before the deletion.

**Fix.** Only the revisions since the last deletion count.

**Cost.** None measured.

**Test.** `SparseEvidenceTest.renamedDirectoryMatchesAlthoughItsFileRevivesAnIdFromAnotherDirectory`.

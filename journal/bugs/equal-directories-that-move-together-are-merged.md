# Directories with equal files shared annotations after they moved together

**Found by** the simulator: `FILES` seed 70026209, on the parent of this fix.

**Symptom.** Two annotated directories held copies of one file, and their volume was replaced. Each new directory got the annotations of both.

**Cause.** A directory matches by its sample under any name. Unlike a file, it did not yield to a source with stronger evidence.

**Fix.** A directory under another name does not match if it is the copy of a source with its own name that existed beside the first one.

**Cost.** A round reads each changed, deleted directory with annotations once more. If only one of the two is annotated, both targets still get its annotations, as copies.

**Test.** `ArrivalEvidenceTest.directoriesWithEqualFilesThatMoveTogetherKeepTheirOwnTags`.

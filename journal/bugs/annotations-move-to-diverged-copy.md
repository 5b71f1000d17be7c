# Annotations reached a copy that had been rewritten

**Found by** the independent test of disks and annotations.

**Symptom.** Deleting an annotated file gave its annotations to a former copy with another size, mtime and digest.

**Cause.** `ContentMatcher` accepted any retained revision of a candidate.

**Fix.** A revision with other content counts only if it was still current after the source was last hashed, and a day before its deletion was recorded.

**Cost.** A file is listed as missing if it moves to another device and is edited there over a day before its old owner records the deletion.
A [later fix](copy-rewritten-on-last-day-gets-annotations.md) covers a rewrite after that hashing.

**Test.** `ContraryEvidenceTest.copyThatWasRewrittenBesideTheOriginalGetsNothing`.

# A path's later holder got the annotations when the first was deleted

**Found by** the simulator: `FILES` seed 156101203 on `6b702648`.

**Symptom.** A directory was replaced by its copy. An annotated file in it was renamed, and an unrelated file took its name. When the renamed file was saved several times and deleted, the unrelated one got its annotations.

**Cause.** The original's record did not match the unrelated file only while the copy's history showed that it had held the path first. That history keeps four revisions.

**Fix.** `PathMatcher` stores that verdict in `PathRefusals`, as it does for other earlier holders.

**Cost.** One local key for each such pair.

**Test.** `ExpiredEvidenceTest.laterHolderOfAPathGetsNoTagOnceTheFirstIsDeleted`.

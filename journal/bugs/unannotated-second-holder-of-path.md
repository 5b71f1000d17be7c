# Deleting the second holder of a path let a third one match

**Found by** reading the code.

**Symptom.** An annotated file was replaced by an older one, which was rotated away for a new file. Deleting the rotated file gave the first one's annotations to the new one.

**Cause.** Only the rotated file's history ruled out the match, and its bare tombstone ends that history.

**Fix.** `PathRefusals` stores the verdict locally. A hash of the position in every tombstone was not built, because it changes their encoding and size.

**Cost.** One local key per refusal. It needs a round of the matcher before the deletion, and does not outlast a reinstallation.

**Test.** `MovedAnnotationsTest`, "rotated second holder without annotations deleted".

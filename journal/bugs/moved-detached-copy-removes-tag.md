# Moving a detached copy removed the tags of an untouched file

**Found by** the independent test of the core with real files, as a lead that was then reproduced on real processes.

**Symptom.** Two copies shared the tags of a deleted original, from which a third had been detached earlier. One was detached, and moved or deleted within 10 minutes of the other's creation. The other's tags were then listed as missing.

**Cause.** After a detachment, new edges are [provisional](detached-backup-blocks-late-move.md). `MatchVetoes.isMoveOfDetachedCopy` took the untouched file for the target of the detached copy's move, so its edge was withdrawn.

**Fix.** A copy that was detached from the file itself does not count: the detachment says that they are two files.

**Test.** `ContraryEvidenceTest.untouchedFileKeepsItsTagWhenACopyThatWasDetachedFromItLeaves`.

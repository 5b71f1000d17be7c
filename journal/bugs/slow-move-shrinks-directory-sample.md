# A directory that was moved file by file lost its annotations

**Found by** the independent test of volumes.

**Symptom.** The files were moved one at a time to a directory of another name on another device. The note and album link were listed as missing.

**Cause.** The sample shrank with the source, and its last file was too small a part of the target.

**Fix.** A target that has the last sample also matches if it has all of a larger one from the sample's history.

**Cost.** None measured.

**Test.** `DirectoryEvidenceTest.directoryIsFollowedThroughAMoveOfOneFileAtATime`.

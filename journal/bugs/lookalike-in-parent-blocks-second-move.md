# A similar file in the target's parent blocked a directory's second move

**Found by** the simulator: `FILES` seed 140030667 on `da2e4a3d` and `6b702648`.

**Symptom.** The annotations were listed as missing after a directory moved, under a new name, into one that had a file with the name and size of its own.

**Cause.** A candidate passed for a subdirectory into which the files were sorted if its ancestor had another member's sample. The directory's former ID is such a member, and has the same sample.

**Fix.** A member's sample counts as evidence of sorting only if it has another path, or is full.

**Test.** `DirectoryEvidenceTest.secondMoveIsFollowedIntoADirectoryWithAFileOfEqualNameAndSize`. The seed passes with the same actions.

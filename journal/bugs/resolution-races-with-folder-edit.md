# A resolution and a simultaneous rename merged two albums

**Found by** the independent test of the folder fixes.

**Symptom.** One request kept the name `/Italy` for an album while another gave that name to a second album on the same device. Both got 200, and the albums were merged, in 49 of 50 attempts.

**Cause.** A resolution did not take the lock that makes each change of folders see the previous one.

**Fix.** It takes that lock.

**Cost.** Simultaneous resolutions on one device no longer share a commit.

**Test.** `MergedFoldersTest.resolutionSeesAFolderEditThatIsInProgress`.

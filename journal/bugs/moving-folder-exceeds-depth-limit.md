# A move exceeded the depth limit

**Found by** the independent test of the core.

**Symptom.** Folders ended up 80 deep, and could not be edited or deleted.

**Cause.** The move checked only its destination, while every other request checked its path.

**Fix.** A move checks its whole subtree. Existing folders are not checked, because concurrent moves can still exceed the limit.

**Cost.** None measured.

**Test.** `ConcurrentFoldersTest.moveChecksTheDepthOfTheSubtree`.

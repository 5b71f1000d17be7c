# A refused move created a folder

**Found by** the independent test of the web page.

**Symptom.** Moving `/Old` into `old/sub` was refused, but created `sub`.

**Cause.** The page created the parent in a request of its own, after a case-sensitive check.

**Fix.** One request moves the folder and creates its parents.

**Cost.** None.

**Test.** `ConcurrentChangesIT.aRefusedMoveCreatesNoFolder`.

# A volume reported an unmounted drive below a deleted directory

**Found by** the simulator: `FILES` seeds 70076265, 70079868 and 70085762 on `d1ff9c5b`.

**Symptom.** After a reinstallation, an emptied directory was reported as not mounted. Its parent was then deleted, and the report stayed until the next full scan.

**Cause.** A deletion removed only the problem at its own path.

**Fix.** It removes those below it too. A mount point whose entries are kept is reported again.

**Cost.** None measured.

**Test.** `CombinedChangesTest.problemOfAnEmptiedDirectoryEndsWithTheDeletionOfItsParent`.

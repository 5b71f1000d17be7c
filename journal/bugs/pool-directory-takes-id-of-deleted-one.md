# A new directory of a pool took the ID of a deleted one

**Found by.** The independent review of the volume fixes.

**How it showed.** One of two photos was moved from `Shared` into a new `Private`, and `Shared` was deleted. An album that linked `Shared` then listed all of `Private`. No release had this bug.

**Cause.** The fix for renamed pool directories required only half of the old directory's children, counted a subdirectory by its name, and ignored the new directory's other entries.

**Fix.** `PoolDirectoryMoves.hasSameContent` requires most of the recorded files at any depth, and that most of the new names are recorded ones.

**Cost.** A pool directory that is renamed and also halved or doubled between two scans gets a new ID.

**Test.** `MountsTest`: `poolDirectoryThatReceivesFilesGetsNewId`.

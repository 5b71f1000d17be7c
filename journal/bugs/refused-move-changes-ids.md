# A refused move changed the IDs of its two files

**Found by.** `DiskFailureTest`, once in a full run on an overloaded machine.

**How it showed.** A disk call failed during a `MOVE` onto an existing file. The move was refused and undone on the disk, but the tree listed the two files with exchanged IDs.

**Cause.** The scanner runs beside a change, so it can record the state between a rename and its reversal. The refusal did not wait for the scanner to record the reversal.

**Fix, in part.** A refusal now waits until the changed paths have been examined again. The test scans at the moment of each failure, which makes the race certain, and the IDs then hold, except as follows.

**Open.** On a file system without an atomic exchange, if the scanner records the completed move onto a file, it takes that for a save of the target. After the reversal the source has the target's ID and annotations, and the target a new ID. No bytes are lost.
A fix must keep the scanner away from the paths of a running change. That was not tried.

**Test.** `DiskFailureTest.eachDiskCallFailsAndThePowerIsLost`, which leaves the IDs after that completed rename to the expected failure `refusedMoveOntoAFileKeepsBothIdsWithoutAnExchange`.

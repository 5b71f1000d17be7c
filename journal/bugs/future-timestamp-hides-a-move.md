# A moved file lost its annotations after a drive came from a host whose clock is ahead

**Found by** the simulator: `DISKS` seed 91102782 on `299f956d`.

**Symptom.** `f` moved to another volume, and a new `f` was written before the next scan. Only the new file had the annotations.

**Cause.** The timestamp of the replacement was in the future. So `ReplacedContentMatcher` took the inode that was recorded after it for the earlier one, which proves a save in place.

**Fix.** An inode or digest that follows the replacement in its stream is not the earlier one.

**Cost.** None measured. Across streams, [content versions order them](future-inode-record-hides-a-move.md).

**Test.** `FutureTimestampTest.movedFileKeepsItsTagWhenANewFileTakesItsPath`.

# A restored device whose clock was set back matches a reused path

**Found by** the simulator: `DISKS` seed 156002862 on `6b702648`. It was [fixed later](../single-writer.md#a-path-that-is-reused-after-a-lost-deletion).

**Symptom.** A file was deleted, and an unrelated one took its path two days later. The device was restored to a state before the deletion, and scanned with its clock set back before it synced.
The later file had the deleted one's annotations, also after the sync. `detach` repairs it.

**Cause.** The scan took the later file for a save. With the clock set back, that revision loses against the deletion, and `ReusedPathRepair` handles only one that wins.
The deleted entry keeps the later file's inode, and so matches it.

**Failed attempt.** Running the repair for a losing save too did not make the test pass. The repair selects the deleted file's inode record by timestamps, which that clock has made unreliable.
In the seed the deletion is also a bare tombstone, which retains nothing to restore.

**Test.** The expected failure `RestoredStateTest.pathReusedAfterLostDeletionLosesTheTagThoughTheClockWasSetBack`.

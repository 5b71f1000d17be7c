# A drive's IDs changed at every change of host

**Found by.** The independent test of disks and annotations.

**How it showed.** A directory that only one host had scanned was renamed before the other scanned it. From then on its files changed their IDs on each trip.

**Cause.** Each host's baseline mapped the inode to its own record, which it revived in place of the other's.

**Fix.** A deleted record is not revived over a live one that this host has never seen and that resembles the entry.

**Cost.** The rename itself still gives new IDs once, because the second host does not know the inode.

**Test.** `RenamedEntriesTest.hostKeepsIdsThatOtherHostAssignedAfterRename`.

**A second case**, found by the simulator's scenario `DISKS` (seed 2146 on `e2ca90a5`). A directory was replaced by its copy, which only the first host had recorded. The second host kept the ID of the name, and the first then revived the copy's record over it.
A record that another device has deleted is now not revived over a resembling one either. Test: `RenamedEntriesTest.hostKeepsIdThatOtherHostKeptAfterReplacementByCopy`.

**A third case** (`DISKS` seed 3131). The second host took a swap for saves. Back at the first, `AssumedSaves` found the old inode elsewhere and exchanged the IDs again.
A name that had become a hard link got a new ID likewise (seed 81000773). `ReplacementResolver` now only renews the baseline if another host has already recorded the replacement.
Extending the rule above to live records did not help. Tests: `RenamedEntriesTest.hostKeepsIdsThatOtherHostKeptAfterSwap` and `hostKeepsIdThatOtherHostKeptForHardLink`.

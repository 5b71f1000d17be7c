# A restored device took a swap for two saves

**Found by** the simulator: `FILES` seed 140023833 on `da2e4a3d` and `6b702648`.

**Symptom.** After the first sync, one file had the annotations of both, and the other had none.

**Cause.** One file had moved into a directory that a copy had replaced. Only the save of an annotated file waited for the listing of such a directory, and the backup lacked the annotations.

**Fix.** Every save waits, unless a pass has over 32,768 of them.

**Cost.** Pending saves are examined again for each level of replaced directories.

**Test.** `LostSwapTest.tagsFollowASwapWithAFileInAReplacedDirectory`. The seed passes, but the fix changes its later random draws.

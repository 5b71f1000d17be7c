# A file could not be hashed after its conflict was closed

**Found by** the simulator: `DISKS` seed 90000489 on `5ebc067d`.

**Symptom.** After a restore, a rotated file did not get its annotations back, because each request for its digest failed.

**Cause.** The revision that closed the conflict left the file's baseline bound to the previous winner. An unverified file is opened without a new check, so it counted as changed until the next full scan.

**Fix.** `EditWriter` binds the baseline to a resolution that keeps the content version.

**Cost.** None measured.

**Test.** `ChainedChangesTest.renamedFileCanBeVerifiedAfterItsConflictIsClosed`.

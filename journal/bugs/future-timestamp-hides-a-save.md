# A save lost its annotations after a drive came from a host whose clock is ahead

**Found by** the simulator: `FILES` seed 90007745, and `DISKS` seeds 90026436, 90046227, 90048586, 90059315, 90059559, 90059737 and 90068357 on `5ebc067d`.

**Symptom.** After `mv f f~` and a new `f`, the annotations stayed on the backup or were missing. So were those of a directory that its copy replaced.

**Cause.** A timestamp is raised above its predecessor's, so the rename or deletion seemed to happen hours after the new entry.

**Fix.** `WriteTimes` stores the real time of such a revision locally, and the scanner and the matcher use that.

**Cost.** About 25 bytes for each such revision, which are never freed. The deletion of a file without annotations stores none.

**Test.** `FutureTimestampTest`.

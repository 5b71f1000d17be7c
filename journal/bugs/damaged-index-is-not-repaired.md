# A damaged index stayed damaged although it was in use

**Found by** the simulator: `DISKS` on `5ebc067d`.

| Seeds | Symptom | Cause | Fix | Test |
|---|---|---|---|---|
| 90012253, 90039010 | A client's read started no repair | A scrub that was queued before a compaction verified the replaced table, and counted later reads as verified | It takes the table after it has reset that flag | `IndexDamageTest.aScrubThatWasQueuedBeforeACompactionVerifiesTheNewTable` |
| 90062324 | `volume rescan` failed at every attempt | The scanner could not decode a row, and retried without verifying the index | It diagnoses a failure as the other background jobs do | `DamagedIndexScanTest.unexpectedFailureOfTheScannerVerifiesTheIndex` |
| 90056148 (`FILES`) | A deleted file stayed listed after the repair | Its notification was examined while the index was damaged, and nothing repeated it | A rebuild of the index starts a full pass | `DamagedIndexScanTest.deletionThatTheDamageHidIsRecordedAfterTheRebuild` |

**Cost.** One verification of the index for each failure of a scanner, except on a full disk, and one scan of each volume for each rebuild.

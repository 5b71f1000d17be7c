# A restart undid the end of a restore

- **Found by** the independent test of restores and routes.
- **Symptom.** A restored laptop that had listed again refused every listing at its next offline start. `volume accept` lasted one run. A disk that returned after the restore was settled restricted the device again.
- **Cause.** What ended the wait was kept in memory, while the marker kept naming the lost change.
- **Fix.** `RestoreRecord` stores the waived changes, the accepted volumes, the members that had nothing more, and which disks were read since. See [settling a restore](../settling-a-restore.md).
- **Test.** `cases/recovery/restored_device_refuses_offline_listing_after_sync.py`, `cases/volumes/restart_undoes_volume_accept.py`, `RestoredStateTest.diskThatReturnsAfterTheRestoreWasSettledDoesNotWait`, `RestoredAccessTest.lossIsSettledByMembersThatConnectInDifferentRuns` and `RecoveryTest.recoveryEndsOnceNoMemberHoldsItsTarget`.

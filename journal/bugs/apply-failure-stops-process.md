# Damage to both the index and the store stopped the process

- **Found by** the audit of the limits that the manual admits.
- **Symptom.** The process exited if the index was damaged and the store could not supply a new one. Windows restarts it only at the next login.
- **Cause.** A store is salvaged only while it is opened, and `serve` opened it once.
- **Failed attempt.** `Compactor.rebuildIndex` retried instead of throwing. The device was still refusing every request after 600 simulated seconds.
- **Fix.** The replica then publishes nothing more, refuses changes with `damaged_data`, and completes `getReopenRequest`. `serve` closes the device and starts it again in the same process.
- **Cost.** Connections are closed, as by a restart. An unexpected exception of an apply task, which means a bug, still ends the process, and so does a start that fails.
- **Tests.** `IndexDamageTest.damageToBothIndexAndStoreDoesNotFailTheApplyThread`, `SyncEngineTest.halfMergedTransferStopsTheReplicaIfTheIndexCannotBeRebuilt` and `cases/store/damaged_index_and_store_end_process.py`.

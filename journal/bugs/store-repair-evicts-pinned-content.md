# Repairing the store evicted pinned files

**Found by** the independent test of clients and connectors.

**Symptom.** After a repair, pinned files were unreadable without their owner.

**Cause.** `PinWorker` planned on the partial tree of a recovering device, and released what it lacked.

**Fix.** No pass runs during recovery. `PinRetention` also keeps versions that the replica has not received.

**Cost.** No pin downloads during recovery.

**Test.** `PinRetentionTest.recoveringDeviceReleasesNothing`.

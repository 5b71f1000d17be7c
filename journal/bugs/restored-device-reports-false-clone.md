# A restored device reported a running clone

**Found by** the independent test of the store.

**Symptom.** `status` advised a new join for 10 minutes after the lost edits had returned from two peers, over 3 s apart.

**Cause.** `ForkDetector` took any late growth of an own lost stream for a running writer.

**Fix.** The stream must also have a change that is younger than this process.

**Cost.** A clone whose clock is behind is reported later.

**Test.** `SyncEngineTest.restoredDeviceWhoseChangesReturnFromTwoPeersIsNoClone`.

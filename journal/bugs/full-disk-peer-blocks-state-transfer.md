# A peer with a full disk blocked the transfer from a healthy one

**Found by** the independent test of the core.

**Symptom.** A laptop asked a phone for a checkpoint every 100 ms, and never the NAS.

**Cause.** `TransferSources` ranked peers by their links and recorded no refusal.

**Fix.** A peer whose refusals outlast 2 s without a delivered chunk ranks last. Such peers take turns.

**Rejected.** Changing the source at the first refusal: every peer refuses until it has begun its checkpoint, so all would write one.

**Cost.** None measured.

**Test.** `StateTransferTest.peerThatCannotWriteACheckpointGivesWayToASlowerOne`.

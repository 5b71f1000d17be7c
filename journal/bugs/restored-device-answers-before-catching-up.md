# A restored device answered beside a peer that was ahead

**Found by** the independent test of the core.

**Symptom.** A restored tablet listed an older album while it caught up from a laptop that had been away.

**Cause.** Only the peers to which the tablet had confirmed those changes could reveal the rollback.

**Fix.** After a hello, a device relays the confirmations that cover changes which the peer still lacks.

**Cost.** A new message of peer protocol 5: at most one vector per member and connection.

**Test.** `RecoveryTest.peerThatWasAwayRevealsARollbackToo`.

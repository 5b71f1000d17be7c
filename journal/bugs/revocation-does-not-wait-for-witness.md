# A revocation was confirmed before a slow disk had its witness

- **Found by** the audit of checks that had become laxer.
- **Symptom.** After a crash and the rollback of a snapshot, the revoked phone was served until the next sync.
- **Cause.** Every request waited at most 25 ms for the witness, and a join not at all.
- **Fix.** An edit waits 1 s again, and a change of access 8 s, which lets a disk spin up. A disk that takes longer cannot be told from a dead one.
- **Test.** `RollbackWitnessTest.changeOfAccessWaitsForADiskThatSpinsUp`.

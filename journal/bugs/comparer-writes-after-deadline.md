# The comparer changed the tree more than 60 s after a recovery

**Found by.** The [final check](../final-check.md); traced in the full-size check on one machine.

**Symptom.** The last change came 65 s after the last restart, and 73 s after it on a busy host.

| Cause | Fix |
|---|---|
| After a wipe or a restore, each file with a sampled fingerprint got its new content version by a read: a scanner pass and a commit per file, in a quarter of the time while clients browsed. A laptop needed over two minutes | `CopyComparer` renews up to 4,096 versions in one commit, and fingerprints them in the same step |
| A phone's first search took 7 s. Its size filter passed up to an eighth of all files, and a regular expression read each of their names | Two bits per file in the filter, and a byte test before the expression |
| `Compactor` counted the changes of a filtered transfer as log, so an urgent checkpoint took one of the two cores for 25 s | They count as checkpointed |

A restored phone's last write now follows its readiness by 4.7 s (two runs), not by 11.5 and 24 s.

**Not bounded.** Hashing whole files takes as long as reading them, so a new or adopted disk of copies keeps writing digests.

**Test.** `UnverifiedCopyTest.adoptedFilesWithoutADigestAreRenewedAndFingerprintedInOneStep` and `CompactorTest.transferredChangesDoNotCountAsLogThatMakesACheckpointUrgent`. Only the full-size check times the search.

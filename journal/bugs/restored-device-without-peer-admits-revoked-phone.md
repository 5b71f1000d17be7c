# A restored device without a peer admitted a revoked phone

- **Found by** the author of the replicated revocations.
- **Symptom.** Until it met a peer, a restored device served a phone that was revoked after the backup, shared files that were excluded after it, and applied a phone's repeated edit again. A used invitation worked again even after a sync.
- **Cause.** The bytes of a backup hold no evidence of the restore.
- **Fix.** `RestoreDetector` keeps a file that holds its own inode number and birth time, and creates it anew at each start and stop. A copy has another identity, and so has the newer file that a restore overwrites in place.
  After a mismatch the rollback is *suspected* until a ready peer has been compared or `sync accept-stale` is run. Meanwhile paired clients and deliveries get `replica_behind`, and volumes with optional classes wait. Stored invitations are closed.
- **Rejected.** Making the whole device `recovering` would stop local listings after every move of the state directory. The ctime changes with `chown` and with hard-linking backups. A mark outside the state directory is restored with the home directory.
- **Cost.** After a restore, or a move to another file system, a device without a peer needs `sync accept-stale` before its phones work. That includes a household of one device, for which a lost revocation would otherwise be permanent.
- **Still open.** The rollback of a snapshot or image keeps every inode, so its state equals that of a device that was switched off at the time of the snapshot. Only refusing phones after every start without a peer would cover it.
  Nor is a restore detected on a file system without birth times, or from a backup of 0.2.0. A first peer that also lacks the revocation ends the suspicion.
  A copy of a running device that is restored in place is missed too if that same run ended in a crash, because the file was not created anew in between.
  A local client without a session token sees the older tree even after a detected restore. A moved state directory looks the same, and must list without a peer.
- **Tests.** `RestoredAccessTest`. Its four tests of a snapshot's rollback without a peer and `restoredDeviceWithoutAPeerShowsNoOlderFolderToAClientWithoutASession` are expected to fail.

# A restart ended a second revocation on a full XFS disk

- **Found by** the review of the full-disk fixes.
- **Symptom.** After one `lan revoke`, and with the disk full again, `lan revoke`, `lan disable` and `device retire` acted but reported a failure. After a restart the phones were paired, the listener was on and the device was a member.
- **Cause.** Each replaced a file through the disk reserve, which serves once if another writer takes the freed blocks.
- **Fix.** If that fails, the ID overwrites zeros in the preallocated file `revocations`, which is applied to `identity` and `lan.json` when they are read. A checksum excludes a torn entry.
- **Rejected.** Overwriting those two files in place is not atomic, and a torn `identity` prevents the start.
- **Cost.** 64 KB in the state directory.
- **Limit.** The command still reports a failure if the disk has had no space for that file since the upgrade, or if it copies on write and refuses the overwrite. Neither was run. The revocation then acts, and is saved once there is space.
- **Through a peer.** A revocation is also a signed statement in the notice that bypasses replication, as a retirement is. Connected peers save it, and return it after the restart; one with a full disk applies it too.
  The command keeps its error even then. A restart without a peer would admit the phone although the command had succeeded.
- **Through a witness.** The statement is also written to the witnesses, on the fixed volumes and among the user's files, before the command returns. The next start applies it before it serves a phone.
- **No fix beyond that.** If no disk takes a write and no peer is reached, the next start finds every disk as it was before the command, and must act as if there had been none.
  `RestoredAccessTest.revocationThatTheStateDiskRefusesOutlastsARestartThroughAPeerOrAVolume` pins all three, with simulated failures. No full Btrfs or ZFS was used.
- **Test.** `cases/store/revocation_on_full_xfs_ends_at_restart.py`.

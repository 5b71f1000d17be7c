# A restore readmitted a revoked phone

- **Found by** the independent test of phones and access.
- **Symptom.** After its device was restored from a backup and had caught up, a revoked token read files again. Narrowed limits and `lan disable` were reverted too, and `revoke` did nothing on a full disk.
- **Cause.** All three were stored only in `lan.json`, and only took effect once that was written.
- **Fix.** `AccessRecords` replicates revocations and changed grants under a digest of the token, and they prevail over `lan.json` for each request. Disabling revokes the listener's ID in the same way.
  A revocation acts before it is saved, uses the disk reserve, and stays in `lan.json` until the replica has accepted it. `allow_stale` no longer gives a paired client answers during recovery.
- **Rejected.** One record with all of a device's settings: a restored device that paired a phone before it synced would win with its old list.
- **Cost.** Changing a grant needs a writable replica. A restored device that has reached no peer [refuses all phones](restored-device-without-peer-admits-revoked-phone.md).
- **Tests.** `RestoredAccessTest`.

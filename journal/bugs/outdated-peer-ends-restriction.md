# An outdated peer ended the restriction of a restored device

- **Found by** the independent test of restores and routes.
- **Symptom.** A NAS that knew from its volume that it had lost changes listed its older tree, and served a revoked phone, as soon as a laptop connected that lacked them too.
- **Cause.** `RollbackStatus` ended the restriction with the first ready peer, whatever that held.
- **Fix.** The lost changes are stored, and the restriction lasts until they are back, every member has had nothing more, or a person accepts. See [settling a restore](../settling-a-restore.md).
- **Test.** `outdated_peer_makes_restored_device_go_back.py` and `outdated_peer_readmits_revoked_phone.py` in `cases/recovery`; `RestoredAccessTest.restoredDeviceWaitsForAMemberThatJoinedAfterTheBackup`.

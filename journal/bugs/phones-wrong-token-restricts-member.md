# A phone's wrong token restricts a member that was never restored

- **Found by** the independent test of the changes to restores.
- **Symptom.** A read-only, limited phone sent a session token with raised sequence numbers and a valid checksum. Its member then refused the tree to every client, also after a restart, while another member was away. `sync accept-stale` ends that.
- **Cause.** Tokens are not authenticated, and `SessionGate.detectRollback` stores one as a proven loss. Version 0.4.0 stored nothing, and ignored tokens once it had met a peer.
- **Fix.** A paired client's token is evidence only until the device has met a peer, as in 0.4.0. The owner's token always is. A phone that has seen a lost change is still refused by its own token. The cost is that such a token no longer warns the other clients once an outdated peer has been met.
- **Test.** `cases/recovery/phones_wrong_token_restricts_member.py`.

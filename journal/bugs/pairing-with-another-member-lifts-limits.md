# Pairing with another member lifts a phone's limits

**Found by** the independent test of the clients.

**Symptom.** A tablet was paired with the NAS, with `--folder` and `--read-only`. `lan status` on the laptop listed it with those limits. `lan pair tablet` on the laptop gave it the whole tree and the right to edit, although the manual says that pairing again keeps the limits.

**Cause.** `LanAccess.pairClient` looks for the name only among this device's clients, and starts a new one from `Grant.UNLIMITED`. By reading, new limits given on another member do not narrow the first pairing either.

**Fix.** A new pairing starts from the grant of the latest pairing of that name with any member, also a retired one, unless it was revoked. New limits still apply only to the pairing with the member that gives them.

**Test.** `cases/access/pairing_with_another_member_lifts_limits.py`.

# A phone starts with a retired member, and stays there

Found by the independent test of the speed changes. It is open, and came with the start at the member of the last sync.

**Symptom.** A member answers a phone's last sync, and is retired while the page is closed. It keeps running without contact to the others, and has a later change.
At the next visit the paired device is reachable and knows of the retirement. The page still stores the retired member's tree, sends new edits only there, and never shows the household's changes. `a5317254` uses the paired device.

**Cause.** `restoreSyncMember` sends the first sync to the remembered member before anyone is asked for the list of members. The session then covers the retired member's change, which no active member accepts.
`probeMember` sends that session with `lan/members`, so the paired device answers `replica_behind`, and the phone never learns of the retirement.

**Possible fix.** Let `lan/members` name the retired members to a session that it does not cover. That also frees a phone that has used such a member while its paired device was off.
Deliver no edit, and publish no tree, from the remembered member until the paired device has answered or has been silent for 1 s.

**Test.** `phone_starts_with_retired_member.py`, an expected failure. It needs several attempts only because the page leaves a member whose sync is silent for 0.8 s.

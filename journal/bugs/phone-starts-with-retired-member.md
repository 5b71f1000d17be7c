# A phone starts with a retired member, and stays there

Found by the independent test of the speed changes. It came with the start at the member of the last sync.

**Symptom.** A member answers a phone's last sync, and is retired while the page is closed. It keeps running without contact to the others, and has a later change.
At the next visit the paired device is reachable and knows of the retirement. The page still stores the retired member's tree, sends new edits only there, and never shows the household's changes. `a5317254` uses the paired device.

**Cause.** `restoreSyncMember` sends the first sync to the remembered member before anyone is asked for the list of members. The session then covers the retired member's change, which no active member accepts.
`probeMember` sends that session with `lan/members`, so the paired device answers `replica_behind`, and the phone never learns of the retirement.

**Fix.** The start at the remembered member is undone, so a visit while the paired device is silent syncs 0.8 s later. A member that lacks a change of the session is asked again without it, and the page leaves a member that it learns is retired.

**Test.** `phone_starts_with_retired_member.py`.

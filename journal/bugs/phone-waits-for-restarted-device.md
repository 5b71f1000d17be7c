# A phone waited for its restarted device beside a ready member

Found by the measurement of phones in a real home.

**Symptom.** With the NAS starting, a phone caught up in 42 to 56 s, against 21 to 24 s with the NAS off.

**Cause.** The page chose a member by its answer to `lan/members`, which needs no rule. It also went back to the paired device in the middle of a sync.

**Fix.** After 0.8 s without bytes, or a failure, the page asks the other members for a sync, and continues with the first that sends a part. It returns only after the paired device has sent one, and between syncs.

**Test.** `phone_waits_for_restarted_device_beside_ready_member.py`. The tester's script made the NAS slow with costly rules on one core; this one holds the requests in the browser, so that a faster NAS cannot hide the bug.

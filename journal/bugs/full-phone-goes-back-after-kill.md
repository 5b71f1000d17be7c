# A phone without a stored tree went back after a kill

Found by the client check of phones, and repeated by the independent test of phones.

**Symptom.** A phone with full storage showed a tag, was killed, and showed the tree without it after the restore of its member.

**Cause.** Its session was only in `localStorage`, which Chromium writes seconds later. The same held during a first sync.

**Fix.** `durable-session.js` stores the token before a listing is shown: in the database or, if that is full, in the service worker's registration. See [the design](../phone-durable-facts.md).

**Test.** `full_phone_goes_back_after_kill.py`.

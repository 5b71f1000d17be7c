# A browser that is killed just after pairing is signed out

**Found by** the independent test of phones and the page.

**Symptom.** The page says "You are signed out", and its edits stay pending until it is paired again. Kills after 33 s did not sign it out.

**Cause.** Chromium writes cookies to disk about every 30 s.

**Fix.** Chromium also writes once 512 changes are pending, so the sign-in page sets and deletes a cookie without a secret 256 times. A second credential in IndexedDB was rejected, because scripts could read it.

**Cost.** 512 cookie changes per sign-in. The batch size is Chromium's own, and the page gets no confirmation of the write. Other browsers were not tested.

**Test.** `cases/phone/browser_killed_after_pairing_is_signed_out.py`.

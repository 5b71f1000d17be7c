# A browser that is killed just after pairing is signed out

**Found by** the independent test of phones and the page.

**Symptom.** The page says "You are signed out", and its edits stay pending until it is paired again. Kills after 33 s did not sign it out.

**Cause.** Chromium writes cookies to disk about every 30 s.

**Open.** No fix was tried. A page cannot make the browser write its cookies, and a second credential in IndexedDB would be readable by scripts, unlike the cookie.

**Test.** `cases/phone/browser_killed_after_pairing_is_signed_out.py`.

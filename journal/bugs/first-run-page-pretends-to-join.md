# The first-run page went on as if it had joined

**Found by** a tester of the web page, in Chromium.

**Symptom.** After creating a household and reloading, "Join" succeeded and joined nothing.

**Cause.** Every request after the first enrolment counted as a repetition of it.

**Fix.** Another choice is refused, and the reloaded page says what has been set up instead of showing the form.

**Test.** `FirstRunIT`.

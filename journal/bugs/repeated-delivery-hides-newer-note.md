# A repeated delivery hid a newer note

**Found by** the independent test of phones and the page.

**Symptom.** The browser was killed at the end of a delivery, and a device replaced the note. The phone then showed its own older note for over 70 s.

**Cause.** The phone synced before it had repeated the delivery. A duplicate changes no token, so no further sync removed the edit from the queue.

**Fix.** A delivered edit in the queue requires a sync.

**Cost.** Sometimes one more sync after an edit.

**Test.** `cases/phone/repeated_delivery_hides_newer_note.py`.

# After a kill, a phone showed a delivered edit as pending again

**Found by** the review of the second copy of a phone's pending edits, which had introduced it.

**Symptom.** A note was delivered, another device changed it, and the phone showed the change. The browser was killed 15 s later. Offline, the phone then showed its old note as pending, and the next edit conflicted with the newer note.

**Cause.** Chromium writes `localStorage` to disk with a delay, so the second copy still held the edit. `outbox-store.js` restored every edit that the outbox lacked.

**Fix.** The database records its first restore. Only a database without that record, which is a new one, is restored.

**Cost.** One more read per write of the outbox. A kill together with an eviction can still restore a delivered edit; the device does not apply it twice.

**Test.** `PhoneEvictionIT.outdatedSecondCopyRestoresNoDeliveredEdit`.

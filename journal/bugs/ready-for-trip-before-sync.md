# "Ready for your trip" was the previous answer

Found by the independent test of phones and access.

**Symptom.** The page showed it at its start, while a new file of the pin was not stored.

**Cause.** The stored `ready` flag named no snapshot.

**Fix.** A pin records the snapshot of its plan, and is planned again for each new one, offline too. After a start, a reconnection or a return to the page, it shows "Checking for changes" until a sync has completed.

**Cost.** Readiness disappears for a moment after each sync.

**Test.** `PhonePinsIT.renamedFileStaysAndNewFileEndsReadiness`.

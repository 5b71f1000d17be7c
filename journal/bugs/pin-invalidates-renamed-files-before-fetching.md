# A pin made all renamed files unreadable before it fetched any

**Found by** the review of [the fix for edited and renamed files](pin-keeps-bytes-of-edited-and-renamed-file.md).

**Symptom.** 1,300 pinned files were moved to another directory, unchanged. The owner was killed 5 s after the sync, and 132 of them got 503.

**Cause.** Confirming an unverified file replaces its version. The pin confirmed files for up to a minute, and fetched them only in its next pass.

**Fix.** It fetches each replaced version before it confirms the next file, and confirms only files that it stores.

**Cost.** The one file in transfer is unreadable by path if the owner leaves then, and the pin is not ready.

**Test.** `PinResumptionTest.renamedFileIsFetchedBeforeTheNextOneLosesItsVersion`.

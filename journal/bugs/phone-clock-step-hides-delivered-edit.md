# A step of the phone's clock hid a delivered edit

Found by a review of the code.

**Symptom.** After the clock was set back, a note vanished from the page between its delivery and the next sync.

**Cause.** The page compared the times of a delivery and of a sync to decide whether the stored tree had the edit.

**Fix.** A manifest lists the edits that had been delivered when it was requested.

**Cost.** None.

**Test.** `PhoneEditsIT.deliveredEditStaysVisibleAfterTheClockStepsBack`.

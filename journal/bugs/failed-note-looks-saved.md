# A note whose save failed looked saved

**Found by** the independent test of the web page.

**Symptom.** After the error dialog was dismissed, the text stayed in its field, and selecting another file dropped it.

**Cause.** Only the input element held the draft.

**Fix.** The tab keeps a failed draft with its base revision, marks it, offers Save and Discard, and warns before it is closed.

**Cost.** None.

**Test.** `ConcurrentChangesIT.aNoteWhoseSaveFailedIsMarkedAndKept`.

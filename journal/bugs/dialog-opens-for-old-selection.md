# A dialog opened for an earlier selection

**Found by** the independent test of the web page.

**Symptom.** "Tag or rate" on 8,760 files opened after 20 s, although two files were selected by then.

**Cause.** Nothing cancelled the loading of the details.

**Fix.** Changing the selection or the listing aborts it.

**Cost.** None.

**Test.** `ConcurrentChangesIT.changingTheSelectionCancelsAnActionThatIsLoading`.

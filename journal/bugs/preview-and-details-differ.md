# The preview and the details showed different files

**Found by** the independent test of the web page.

**Symptom.** After clicking A and Ctrl-clicking B twice, Enter previewed B, and its Details edited A.

**Cause.** A deselected entry kept the focus.

**Fix.** The focus returns to the last selected entry, and Details in the preview selects the previewed file alone.

**Cost.** None.

**Test.** `ConcurrentChangesIT.thePreviewAndTheDetailsShowTheSameFile`.

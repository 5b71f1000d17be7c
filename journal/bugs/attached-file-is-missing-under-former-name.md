# An attached file went missing under its former name

**Found by** a tester of the web page, in Chromium.

**Symptom.** After the removal of its volume it was "Deleted or moved away".

**Cause.** The entry revised last stood for the component, and removing a volume revises no entry.

**Fix.** A member whose volume was removed after the last deletion stands for it.

**Test.** `MissingEntriesTest.anAttachedFileIsListedAsItsTargetOnceThatVolumeIsRemoved`.

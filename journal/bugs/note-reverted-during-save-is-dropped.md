# A note that was changed back during its save was dropped

**Found by** the independent test of phones and the page.

**Symptom.** With a slow device, changing a note from A to B and back left B, with no message.

**Cause.** Text that equalled the last saved one was no draft.

**Fix.** During a save, any text is a draft.

**Cost.** None measured.

**Test.** `cases/phone/note_reverted_during_save_is_dropped.py`.

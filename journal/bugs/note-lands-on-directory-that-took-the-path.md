# A note was saved on the directory that took its path

**Found by** the independent test of phones and the page.

**Symptom.** `Inbox` was renamed and a new `Inbox` created while its note was being typed. The new one got the note.

**Cause.** The panel of the open directory reloads by path, and its editor adopted the new ID.

**Fix.** While the editor has the focus, the panel follows its ID. Otherwise another ID gets a new editor.

**Cost.** None measured.

**Test.** `cases/phone/note_lands_on_directory_that_took_the_path.py`.

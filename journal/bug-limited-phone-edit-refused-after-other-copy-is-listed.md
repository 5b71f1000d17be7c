# A limited phone's offline edit is refused once its folder lists another copy (open)

- **Found by** the independent test of the page.
- **Symptom.** The folder shows the same name and bytes, but the device refuses the note. "Offline" keeps its text.
- **Cause.** A scope holds only the listed member of a group of copies, and the edit names the former one.
- **Not built.** Accepting edits of every copy would let the phone unhide or link a private one. Moving the edit to the listed copy is untried.
- **Test.** `cases/phone/limited_phone_edit_refused_after_other_copy_is_listed.py`, expected to fail.

# A directory that was added to an album offline did not open

**Found by** the independent test of phones and the page.

**Symptom.** The album listed it, but opening it showed "This folder is not here".

**Cause.** Paths were resolved without the queued links.

**Fix.** A path that the stored tree lacks is resolved through them.

**Cost.** None measured.

**Test.** `cases/phone/queued_directory_link_does_not_open.py`.

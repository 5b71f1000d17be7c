# A queued folder was dropped if a group had its name

**Found by** the independent test of phones and the page.

**Symptom.** A phone created `/Docs/pdf` offline while a group `pdf` appeared. The delivery succeeded and created nothing, and its links were refused.

**Cause.** Any entry at the path counted as the folder.

**Fix.** Only a virtual folder does.

**Cost.** None measured.

**Test.** `OfflineApiTest.queuedFolderIsCreatedBesideAGroupOfItsName`.

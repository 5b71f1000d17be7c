# A moved directory left its album if its files were saved before the sync

**Found by** the independent test of the core.

**Symptom.** A linked directory was moved to an offline laptop and scanned there, and its two files were saved once. After the sync the album was empty, and the link was listed as missing.

**Cause.** `DirectoryMatcher` compares the sample only with the present names and sizes below a candidate, although the histories of its files still hold those with which they arrived.

**Fix:** open.

**Test.** `cases/identity/moved_directory_edited_offline_leaves_album.py`.

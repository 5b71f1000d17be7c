# A moved directory left its album if its files were saved before the sync

**Found by** the independent test of the core.

**Symptom.** A linked directory was moved to an offline laptop and scanned there, and its two files were saved once. After the sync the album was empty, and the link was listed as missing.

**Cause.** `DirectoryMatcher` compares the sample only with the present names and sizes below a candidate, although the histories of its files still hold those with which they arrived.

**Fix.** A directory of the same name that did not coexist with the deleted one also matches if most sampled files had their size and mtime in it at or after the deletion. Saves that precede the recorded deletion still leave the link missing, because a copy that was edited beside its original has the same records.

**Test.** `cases/identity/moved_directory_edited_offline_leaves_album.py`.

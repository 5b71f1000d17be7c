# A deleted open file gave `EIO` in the mount

**Found by** the independent test of the mount.

**Symptom.** A read of an open file that was deleted failed with the code for an unreachable device.

**Cause.** Only `revision_changed` counted as a change.

**Fix.** `not_found` gives `ESTALE` too.

**Cost.** None.

**Test.** `cases/content/deleted_or_labelled_open_file.py`, which also sets an extended attribute on an open file. The fix for `chmod` covers that.

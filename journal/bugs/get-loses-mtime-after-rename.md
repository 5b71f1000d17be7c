# `get` lost the mtime of a moved file

**Found by.** The independent test of the mount.

**Symptom.** Copies of files that had been moved since their last read had the time of the download.

**Cause.** The first read published a new revision, and `get` set only the mtime of the listed one.

**Fix.** It otherwise sets the mtime of the response, which is exact to the second.

**Test.** `cases/content/get_loses_mtime_after_rename.py`.

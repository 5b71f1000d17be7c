# `..` of a moved open directory is its former parent (open)

**Found by** the review of the fixes for content.

**Symptom.** In the mount, after an open or working directory has moved to another parent, `..` is the former parent. Both directories list their own current entries. A rename within the parent is not affected.

**Cause.** The kernel resolves `..` from its directory cache and sends no request.

**Not fixed.** FUSE has no notification of a move. The kernel changes the parent only if a lookup of the new path returns the same node, so the mount would have to look paths up in itself from within a request, which can deadlock on the directory's lock. That was not implemented.

**Test.** `cases/content/moved_open_directory_keeps_former_parent.py`, as an expected failure.

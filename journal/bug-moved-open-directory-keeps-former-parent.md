# `..` of a moved open directory is its former parent (open)

**Found by** the review of the fixes for content.

**Symptom.** In the mount, after an open or working directory has moved to another parent, `..` is the former parent. Both directories list their own current entries. A rename within the parent is not affected.

**Cause.** The kernel resolves `..` from its directory cache and sends no request.

**Not fixed.** FUSE has no notification of a move. The kernel changes the parent only if a lookup of the new path returns the same node.

**Failed attempt.** A request that revealed a move kept the node under its new path, and ran `stat` on that path in the mount. The case passed, because it lists the directory first.
Without that listing, as in a plain `cd ..`, the mount gets no request, and `..` was still the former parent. A request that waits for another request to its own mount can also deadlock, so the attempt was dropped.

**Test.** `cases/content/moved_open_directory_keeps_former_parent.py`, as an expected failure.

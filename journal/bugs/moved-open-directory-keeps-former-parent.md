# `..` of a moved open directory is its former parent

**Found by** the review of the fixes for content.

**Symptom.** In the mount, after an open or working directory has moved to another parent, `..` is the former parent. Both directories list their own current entries. A rename within the parent is not affected.

**Cause.** The kernel resolves `..` from its directory cache and sends no request.

**Constraint.** FUSE has no notification of a move. The kernel changes the parent only if a lookup of the new path returns the same node.

**Failed attempt.** A request that revealed a move kept the node under its new path, and ran `stat` on that path in the mount. The case passed, because it lists the directory first.
Without that listing, as in a plain `cd ..`, the mount gets no request, and `..` was still the former parent. A request that waits for another request to its own mount can also deadlock, so the attempt was dropped.

**Fix.** With `default_permissions` the kernel checks the permission to search a directory before it follows `..`, and for that it asks for expired attributes. That is the missing request. Before the reply, `MovedDirectories` looks the new path up from a child process, for at most 3 s. A read-only mount has no exclusive directory locks, and the kernel only tries the locks of the move, so the two requests cannot deadlock. A thread of the mount itself was rejected: if the process were killed during its request, that thread would wait for ever.

**Cost.** One more request for each directory that is searched after its attributes have expired. A process that had already entered the new path keeps a second node, for which `getcwd` then fails.

**Tests.** `cases/content/moved_open_directory_keeps_former_parent.py` and `moved_working_directory_keeps_former_parent.py`.

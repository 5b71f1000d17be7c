# `sendfile` from the mount spliced or truncated versions

**Found by.** The independent test of clients and connectors.

**Symptom.** A copy with `sendfile` ended without an error, with a prefix of the old version or with pages of both.

**Cause.** In spite of `direct_io`, `sendfile` and private mappings use the page cache and the size of the kernel's inode. libfuse's path-based API gives all versions at a path one inode.

**Fix.** The mount uses libfuse's low-level API, and `NodeTable` gives each version its own node. An open that gets another version than its node's fails with `ESTALE`, which makes the kernel look the name up and open it again;
the file stays open for that, because the kernel repeats only once. jfuse has no low-level API, so the calls go through `java.lang.foreign`, as its missing setters did already.

Two fixes within the old API were rejected on paper. Refusing reads for the page cache would end programs that map files with `SIGBUS`. Freezing a path while it is open would hide a new version from every other program.

**Cost.** Nodes are on the mount's heap: those of the directories that the kernel caches, and of up to 131,072 files that are not open.

**Test.** `FuseMountTest.sendfileAndFstatStayOnTheOpenedVersion`.

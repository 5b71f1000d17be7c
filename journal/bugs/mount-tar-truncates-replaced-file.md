# `tar` from the mount stored a prefix of a replaced file

**Found by.** The independent test of clients and connectors.

**Symptom.** A shorter version was saved between tar's `open` and its `fstat`. It stored that many bytes of the old version, and exited with 0.

**Cause.** `fstat` described the newest version at the path.

**Fix.** [A node for each version](mount-sendfile-mixes-versions.md). A file's node keeps its size.

**Cost.** None beyond that fix.

**Test.** `FuseMountTest.sendfileAndFstatStayOnTheOpenedVersion`.

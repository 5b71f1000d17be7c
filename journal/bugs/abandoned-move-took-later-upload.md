# An abandoned move took the file of a later upload

**Found by** the independent check under mixed load, once.

**Symptom.** A `MOVE` waited on a host whose state disk blocked, and its forwarding member lost power. It then moved the file of a later, acknowledged `PUT`.

**Cause.** The group commit takes every waiting file, so an upload overtook a request that waited for the same lock. Nothing asked whether a request's client was still there.

**Fix.** `RequestOrder` runs requests on overlapping paths in their order of arrival, and a change confirms that its client waits after it has taken its position. A connection that is known to have ended refuses the rename. See [the design](../managed-changes.md).

**Test.** `ConcurrentChangeTest.laterUploadDoesNotOvertakeAWaitingMove`; `WebDavWriteTest.moveWhoseConnectionEndsWhileTheHostIsBlockedIsNotStarted`.

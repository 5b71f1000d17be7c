# After a killed join, the new device refused commands

**Found by** the independent test of the operator's tools.

**Symptom.** A wiped device joined again at the same path, and `join` was killed just before its end. `volume add` then failed with "this device lacks changes", and `join` could not be repeated.

**Cause.** `init` and `join` deleted the earlier device's session token only after writing `format`.

**Fix.** They delete it durably just before. Deleting it at their start was rejected: after a refused `join`, the token must still reveal a restored backup.

**Cost.** One fsync.

**Test.** `CommandLineTest.enrolmentDeletesTheSessionTokenBeforeItWritesTheFormatFile`.

# `pin --wait` hung on a file that its owner refused

**Found by.** The independent test of the mount.

**Symptom.** After another user made an indexed directory private, the pin was "downloading" for ever.

**Cause.** The owner answers `revision_changed` for that, and the file stayed queued for a revision that never came.

**Fix.** `PinCopier` restarts the open, and reports a change that outlasts the restarts as a failure.

**Test.** `PinTest.lastingChangeThatTheOwnerCannotRecordEndsTheWait`.

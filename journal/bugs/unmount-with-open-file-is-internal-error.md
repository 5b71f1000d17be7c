# Unmounting with an open file printed an internal error

**Found by.** The review of the content fixes.

**Symptom.** After SIGTERM or a lazy unmount while a program had a file open, `hometree mount` asked for a bug report. 0.2.0 did so only after a lazy unmount.

**Cause.** libfuse's loop runs until the last file is closed, and `FuseMount.close` threw after waiting 10 s for it.

**Fix.** It then leaves the session to the end of the process.

**Test.** `FuseMountTest.unmountSucceedsWhileAFileIsOpen`.

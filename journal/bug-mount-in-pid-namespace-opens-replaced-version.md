# A mount in its own PID namespace opened a replaced version

**Found by.** The review of the mount's repeated opens.

**Symptom.** Concurrent opens of a file that was saved every 50 ms returned a version that had been replaced before they started.

**Cause.** The kernel reports the thread ID 0 for every caller outside the namespace, so one open took the version that was [kept for another](bug-mount-open-takes-version-of-another-open.md).

**Fix.** Nothing is kept for such a caller. Its node is retired, and the kernel's repetition opens the file again.

**Cost.** There, an open fails with `ESTALE` if the file changes again between its two attempts. The repetition cannot be told from a new open, which must not get the first attempt's version.

**Test.** `cases/content/mount_in_pid_namespace_opens_replaced_version.py`.

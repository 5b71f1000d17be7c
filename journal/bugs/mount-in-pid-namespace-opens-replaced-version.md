# A mount in its own PID namespace opened a replaced version

**Found by.** The review of the mount's repeated opens.

**Symptom.** Concurrent opens of a file that was saved every 50 ms returned a version that had been replaced before they started.

**Cause.** The kernel reports the thread ID 0 for every caller outside the namespace, so one open took the version that was [kept for another](mount-open-takes-version-of-another-open.md).

**Fix.** Nothing is kept for such a caller. Its node is retired, and the kernel's repetition opens the file again.

**Cost.** There, an open [failed with `ESTALE`](mount-in-pid-namespace-refuses-growing-file.md) if the file changed again between its two attempts.

**Test.** `cases/content/mount_in_pid_namespace_opens_replaced_version.py`.

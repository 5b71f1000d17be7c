# A mount in its own PID namespace refused a growing file

- **Found by** the review of the mount's repeated opens.
- **Symptom.** `open` gave `ESTALE` if the file changed again between the kernel's two attempts.
- **Cause.** All callers outside the namespace have the thread ID 0, so the first attempt's version [cannot be kept](bug-mount-in-pid-namespace-opens-replaced-version.md) for the second.
- **Fix.** For 1 s after such an attempt, each lookup of that path opens the newest version and returns a node of its own, which the kernel must not cache. The open that follows takes that version, which is no older than its system call.
- **Cost.** In that second, a `stat` of the file opens it too.
- **Tests.** `cases/content/mount_in_pid_namespace_refuses_growing_file.py`; `mount_in_pid_namespace_opens_replaced_version.py` checks that no version is older than its call.

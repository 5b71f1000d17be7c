# A mount in its own PID namespace refused a growing file

- **Found by** the review of the mount's repeated opens.
- **Symptom.** `open` gave `ESTALE` if the file changed again between the kernel's two attempts.
- **Cause.** All callers outside the namespace have the thread ID 0, so the first attempt's version [cannot be kept](mount-in-pid-namespace-opens-replaced-version.md) for the second.
- **Fix.** From such an attempt until no new version has been found for 10 s, each lookup of that path opens the newest version and returns a node of its own, which the kernel must not cache. The open that follows takes that version, which is no older than its system call.
- **Failed attempt.** A period of 1 s that new versions did not extend. The kernel makes concurrent lookups of one name start over, so repetitions outlasted it: with 48 readers, 360 of 3,894 opens failed, each after more than 1 s. Now none of 2,696 did.
- **Cost.** In that period, a `stat` of the file opens it too.
- **Tests.** `ChangingFilesTest` and `cases/content/mount_in_pid_namespace_refuses_growing_file.py`; `mount_in_pid_namespace_opens_replaced_version.py` checks that no version is older than its call.

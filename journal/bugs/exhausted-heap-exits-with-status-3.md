# An exhausted heap looked like unavailable content

**Found by** the independent test of limits.

**Symptom.** `get` and `backup lost` ran out of heap and exited with status 3, which tells a script that the rest was done.

**Cause.** `-XX:+ExitOnOutOfMemoryError` has that status built in.

**Fix.** `-XX:+CrashOnOutOfMemoryError` without a core dump exits with status 1. A handler in `Main` was rejected: a future or an executor can swallow the error, and the command would then exit with 0.

**Cost.** A real crash of the JVM also exits with status 1, and leaves no core dump. A command then prints no report. A device, relay or mount writes its report, of about 80 KB, to standard error.

**Test.** `cases/limits/exhausted_heap_looks_like_unavailable_content.py`.

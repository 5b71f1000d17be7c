# The warning about watches named the wrong limit

**Found by** the independent test of the operator's tools.

**Symptom.** When the user had no inotify instance left, `doctor` and `status` advised raising only `fs.inotify.max_user_watches`.

**Cause.** Each volume also takes one of `fs.inotify.max_user_instances`, which neither message named.

**Fix.** Both print one command that raises both limits.

**Cost.** None.

**Test.** `CommandLineTest.unwatchedVolumeWarningNamesBothInotifyLimits`.

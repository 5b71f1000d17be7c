# A mount that was stopped by a signal shows an older tree after a restore

**Found by** the independent test of the clients.

**Symptom.** A laptop's mount listed a new file and ended by SIGTERM. The laptop's state directory was restored while the NAS was off. A new mount listed the directory without that file. After `fusermount3 -u` instead of the signal, the new mount was refused, as it should be.

**Cause.** By reading: the session token is saved only after the command has returned, and `ShutdownSignal` lets the JVM halt before that. A running mount never saves its token, so a crash or power loss loses it too.

**Fix.** The mount saves a changed token every second, and once more after a signal. A mount that is killed can lose its last second.

**Test.** `cases/sync/restarted_mount_shows_older_tree_after_restore.py`.

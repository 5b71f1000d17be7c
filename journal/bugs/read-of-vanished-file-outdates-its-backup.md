# Reading a vanished file outdated its backup

**Found by.** The independent test of the fixes for copies.

**Symptom.** A file with a duplicate and a backup vanished from a pool, and stayed listed. After one read or `whereis`, it had no backup: reads got 503, `backup wait` failed, and a restore called the intact backup an earlier version. 0.4.0 served and restored it.

**Cause.** [A vanished file is unverified](vanished-file-stays-confirmed-copy.md), and a read gives an unverified file a new content version. No disk had that version.

**Fix.** A file that is absent from its path keeps its content version.

**Test.** `read_of_vanished_file_outdates_its_backup.py`.

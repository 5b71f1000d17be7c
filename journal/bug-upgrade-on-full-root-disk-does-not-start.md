# The first start after an upgrade exits if the only disk is full

**Found by** the independent test of the operator's tools.

**Symptom.** With the cache and temporary directories on a full file system, `serve` exits with a stack trace. Nothing is lost.

**Cause.** Version 0.2.0 [did not cache the native library of zstd](bug-start-fails-on-full-root-disk.md), which takes about 1 MB.

**Open.** The JVM loads a native library only from a file, and the store cannot be read without this one. Packages could hold it unpacked. That was not tried, because the disk must fill between the installation and the first start.

**Test.** `cases/store/upgrade_on_full_root_disk_does_not_start.py`, an expected failure.

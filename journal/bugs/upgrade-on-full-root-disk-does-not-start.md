# The first start after an upgrade exits if the only disk is full

**Found by** the independent test of the operator's tools.

**Symptom.** With the cache and temporary directories on a full file system, `serve` exits with a stack trace. Nothing is lost.

**Cause.** Version 0.2.0 [did not cache the native library of zstd](start-fails-on-full-root-disk.md), which takes about 1 MB.

**Fix.** On Linux, a library that cannot be cached is unpacked to `/dev/shm`, which the launcher names, and deleted once it is loaded.

**Open** on other systems, and where `/dev/shm` is mounted with `noexec`, as in Docker. Packages could hold the library unpacked, which was not tried.

**Cost.** 1 MB of memory in such a run.

**Test.** `cases/store/upgrade_on_full_root_disk_does_not_start.py`. `ZstdLibraryTest.firstStartNeedsNoSpaceInAnyDirectory` is an expected failure.

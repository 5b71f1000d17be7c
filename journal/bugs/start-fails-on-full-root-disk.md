# `serve` did not start if the only disk was full

**Found by** the independent test of the operator's tools.

**Symptom.** With the state, cache and temporary directories on one full file system, `serve` exited.

**Cause.** zstd-jni unpacked its native library at every start.

**Fix.** `LibraryCache` keeps one copy, as it does for RocksDB, and zstd-jni gets its path. The resource's name comes from a private method of zstd-jni; repeating its detection of the platform was rejected. The test fails if an upgrade removes that method.

**Cost.** About 1 MB in the cache directory. The first start after an upgrade needs that space.

**Test.** `ZstdLibraryTest`.

# One content version had two contents

**Found by.** The review of the limits that the manual admits.

**Symptom.** A write through a mapping on tmpfs, direct I/O, or a long write on another system changes no timestamp. Two reads of one version, or two parts of one cached file, could differ.

**Cause.** The owner trusted the change stamp alone.

**Fix.** `ServedChecksums` keeps the checksum of each chunk that the owner reads. A chunk that differs from an earlier read is not served, and the file gets a new version.
Those checksums are bounded and in memory, and a cached read did not reach them. The owner therefore also says at each open whether its file system can hide a write. If so, the reader sends the checksums of each cached run with `VERIFY_CHUNKS`,
a confirmed copy does not stand in for the reachable file, and `If-None-Match` gets the bytes. Checking the whole file at each open was rejected: each seek in a film on a USB stick would read all of it.

**Still open.** A first read during such a write can be torn, as `cp` on the owner would be. The next read of the older part makes a new version.
Reading the file twice would show most tears, and was not built: it would stall the end of every download from such a volume for as long as the disk needs, beyond the 60 s timeout for a large file.

**Cost.** 1/128 of the heap. On those file systems, a cached read makes the owner read the same bytes.

**Test.** `ContentReadTest.writeThatChangesNoTimestampGetsANewVersion`, `HiddenWriteTest` and `cases/content/mapped_write_on_tmpfs_serves_stale_cache.py`. `HiddenWriteTest.firstReadDuringAWriteReturnsOneContent` is an expected failure.

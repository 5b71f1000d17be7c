# Short ranges never use a large local copy

**Found by.** The independent test of the fixes for copies.

**Symptom.** A device with a confirmed copy of a file of 600 MiB served 100 ranges of 1 MiB. The owner read and sent all 100 MiB, and the device read 765 MiB. In 0.4.0 they read 0 and 100 MiB. The bytes were right.

**Cause.** [A copy above 64 MiB is hashed in the background](../proved-copies.md#reading-through-a-copy) while the owner serves. The end of each request cancels that, and the next starts from byte 0.

**Fix.** `SharedHashing` keeps the progress for a minute, and each request adds at least 16 MiB. Once at most 64 MiB remain, a request waits for them, as it does for a small file. Hashing that outlasts its request without a bound would make a look at the headers of a directory of videos read all of them.

**Test.** `ranges_ignore_large_local_copy.py` and `SharedHashingTest`.

# A pin of a large file restarted its hashing every minute

**Found by.** The independent test of scale and limits.

**Symptom.** A pinned video took its owner 150 s to hash. While other files were being saved, no byte had arrived after 230 s.

**Cause.** A pin is planned again every minute, and each plan asked the owner for the digest. The owner hashed the file once for each request, and they shared the disk.

**Fix.** `SharedHashing`: a request joins the running work on the same content version. Only `whereis --verify` always reads from the start.

**Test.** `SharedHashingTest.repeatedRequestsForADigestJoinTheFirst`.
The finder's script, `pin_of_large_file_restarts_its_hashing`, depends on the processor and is not in the repository. It held in one run after the fix.

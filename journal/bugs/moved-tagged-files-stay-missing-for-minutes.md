# Moved tagged files stayed missing for minutes

**Found by** a tester of 0.4.0 at the limits.

**Symptom.** 200,000 small tagged files moved to another volume of a NAS with two cores. After 60 s many had no tag; on a busy machine 115,000 had none after 4 minutes.

**Cause.** A match waits for the digest of the new file. `CopyComparer` read each requested file in a task of its own on the disk's thread, at about 1,000 files a second, although it batches all other reads. Each of its commits also starts a round over all sources of those sizes.

**Fix, in part.** Requested files are read in batches of up to 256.

**The limit.** 60 s on two cores allow 0.6 ms of CPU for each of 200,000 files, for its creation, the deletion of the original, the digest, the edge and the new evidence. With the batches, a move of 20,000 files took 55 s and 31 CPU-seconds, or 1.5 ms for each: one run, on 8 cores at a load of 90, without AOT caches, and including JIT compilation and the searches that polled. At that rate 200,000 files need 150 s on two cores. Neither that size nor the build without batches was measured.

**Still open.** Matching by name, size and mtime before the digest is known would save the wait, but puts annotations on a different file with equal metadata. The rounds were not profiled.

**Test.** `RequestedDigestsTest` counts the tasks.

# An open in the mount took the version of another open

**Found by.** The review of the content fixes, before the mount's low-level API was released.

**Symptom.** Four programs read a file that grew every 0.3 s. Of 371 opens, 11 failed with `ESTALE`, and 6 returned bytes that had been replaced before they started.

**Cause.** A newer version stayed open until the kernel repeated the open, but any open of that path could take it.

**Fix.** `NodeTable` keeps it for the calling thread, whose lookups find its node. An open of `/dev/fd/N` is repeated without a lookup, so it fails if that descriptor's version was replaced.
That alone left 3 old versions in 317 opens of a file that grew every 20 ms: a first attempt had used up the kernel's repetition. The mount now makes that retry itself.

**Test.** `FuseMountTest.fileThatStopsChangingOpensInTheSameCall`, `concurrentOpensEachGetTheirOwnVersion` and `failedReopenOfADescriptorLeavesNoOldVersionForLaterOpens`.

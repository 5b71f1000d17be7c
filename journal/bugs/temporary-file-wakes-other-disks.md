# A temporary file woke every disk of its volume

- **Found by** the review of the [sweep for hard links](rewritten-hard-link-stays-a-copy.md), before a release.
- **Symptom.** One file that was created and deleted at once caused 103 block reads on another ext4 disk that was mounted in the volume, with 1,500 compared files and a cold cache. An idle device caused none.
- **Cause.** The sweep read the status of every hashed file of the volume, although a hard link cannot cross mounts.
- **Fix.** It covers only the mount of the vanished name. It skips pools, whose lookups reach every branch, and file systems without ctimes, where it could find nothing.
- **Cost.** In a pool, a write through a short-lived link waits for the hourly scan or a read, as it did before the sweep.
- **Test.** `HardLinkRewriteTest.removedLinkMakesTheScannerReadNoFileOfAnotherMount`.

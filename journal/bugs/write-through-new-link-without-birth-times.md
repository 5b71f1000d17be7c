# Without birth times, a write through a new hard link left the other link outdated

**Found by** the simulator: `FILES` seed 140007419 on `da2e4a3d` and `6b702648`.

**Symptom.** A hard link returned from the trash and was written before it was scanned. The other link kept its old mtime and content version, and so its hashes.

**Cause.** Without birth times, the identity of a file includes its size and mtime. After the write, the new name led to no record of that inode.

**Fix.** A notified new file without a unique identity starts `HashedFileSweep`. The seed passes with the same actions.

**Cost.** On such a disk, new files cause the sweeps that temporary files already did: at most 1% of a thread.

**Open.** A link that has never been hashed keeps its old size and mtime until the next full scan or read. It counts as no copy.
Finding it takes the inode number in each baseline, which changes their format, or a full scan for each new file. Neither was built.

**Tests.** The two `writeThroughANewLink` tests of `HardLinkRewriteTest`. That of the unhashed file is an expected failure.

# Reads hung for over 30 s after their owner restarted

**Found by.** The independent test at scale; traced by the review of the content fixes.

**Symptom.** After a restart with 100,000 files in changed directories, ten reads a second of files that were saved by rename took up to 47 s.

**Cause.** While the crawl runs, the pass for such a read lists every changed directory to find the previous inode. Each read had its own sweep, and the newest pass is listed first, so the reads starved the older ones and the crawl.

**Fix.** One reader's pass sweeps at a time. The next takes over the replacements of all that have waited. Skipping the sweep was rejected, because a rotated file would give its ID to its successor.

**Cost.** Such a read can wait for two sweeps.

**Test.** `ConcurrentReadSweepTest`.

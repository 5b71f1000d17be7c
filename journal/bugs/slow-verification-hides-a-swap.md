# A swap was not followed if its files were verified over 10 minutes apart

**Found by** the independent test of [the fix for swaps](swap-of-equal-metadata-across-reinstallation.md).

**Symptom.** A reinstalled device hashed a large file between two swapped ones of equal size and mtime. The tag stayed only at the name.

**Cause.** Only the time of its new content version told the other file of a swap from an old copy.

**Fix.** A file also matches, at any time, if an earlier fingerprint shows that it had the content which the annotated file has now.

**Open.** A file that was never compared, or has over 4 MiB and was only sampled, has no earlier digest, and still needs the 10 minutes.
Ignoring the time for it would annotate old copies. Comparing the samples was not attempted.

**Cost.** One read of the fingerprint's history for each such candidate.

**Tests.** `SlowVerificationTest.swapOfHashedFilesIsFollowed`, and the expected failure `swapWithASampledFileIsFollowed`.

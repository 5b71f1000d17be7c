# A new host whose clock was behind did not follow a swap

**Found by** the simulator: `DISKS` seed 3012, while that scenario was written.

**Symptom.** Two files were swapped on a disk without birth times, and their owner was reinstalled. The note stayed at the old name, although the content had been hashed.

**Cause.** `ReplacedContentMatcher` took the last digest with a timestamp before the save, and two hosts had stamped those. The seed no longer replays, and its trace has no timestamps: the test has its steps and its symptom, and fails only with the skew.

**Fix.** It looks the digest up by the replaced content version first.

**Cost.** None measured.

**Test.** `SparseEvidenceTest.swapIsFollowedByAReinstalledOwnerWhoseClockIsBehind`.

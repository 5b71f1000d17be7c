# A directory's copy lost the sampled file before it took the path

**Found by** the simulator: `FILES` seed 140001961 on `da2e4a3d` and `6b702648`.

**Symptom.** A copy replaced a directory, and the annotations were listed as missing.

**Cause.** A frozen scanner recorded the rename 12 s after the deletion. After 10 s, the replacement must have a sampled file, and the only one had been renamed away.

**Fix.** A sampled file that was renamed out of the replacement counts too, if its size and mtime were equal. The seed passes.

**Open.** If the file left before the copy was scanned, no record shows that the copy ever had it. The same holds after a compaction.

**Tests.** The two `copyThatReplacesADirectoryLate` tests of `DirectoryEvidenceTest`. That of the unseen file is an expected failure.

# Each page of `missing` hashed much of the tree

**Found by** the [memory sweep](../bounded-memory.md).

**Symptom.** `missing` with 100,000 entries was still working after 75 s at 3 million files.

**Cause.** For each page, every name was decoded and folded. Every file with the size or name of a missing one had its path derived, and up to 14 SHA-256 digests computed.

**Fix.** Rows are selected by their stored name hash, by size and mtime together, or by digest. Once a name has two matches, a further one also needs its directory's name. Siblings share their directory's path, and keys are mixed from one hash for each name. A page still reads a few columns of every row. [The cost of one entry](../cost-of-one-entry.md) has the figures.

**Test.** `RequestCostTest.suggestionsAllocateNothingForOtherFilesOfEqualSize`; `SuggestionsTest` covers the results.

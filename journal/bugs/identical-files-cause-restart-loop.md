# Many identical files ended a small device at every start

**Found by** the independent test of scale and limits.

**Symptom.** 900,000 files with one content, on other devices, exhausted a heap of 256 MB.

**Cause.** `ChainGrouper` decoded all members of a chain at once, at about 300 bytes each.

**Fix.** A long chain is a `MemberList`, which retains only rows and sorts by merging runs. Short chains are decoded in bounded batches, and `GroupWriter` uses primitive maps.

**Cost.** A chain of over 8,192 members is decoded several times per change. A member still takes some tens of bytes. On a heavily loaded machine, the original script took 26 minutes, most of it to compare the files; the old code was not timed there.

**Test.** `HeapBoundsTest.smallHeapGroupsManyIdenticalFiles`.

# A folder with links from about 3,700 streams could not be deleted

- **Found by** the review of the folder fixes.
- **Symptom.** The deletion failed with "the value has 33320 bytes; the limit is 32768".
- **Cause.** A deletion stores a vector with one entry per stream that wrote into the subtree, in one value. A folder's three other vectors had the same limit.
- **Fix.** `VectorProperties` splits a vector of over 2,048 entries into concurrent leaves of its property. They carry a hash of the whole, by which readers join them: as separate deletions, the parts would not reach a subfolder.
- **Rejected.** Keeping only the last stream of each chain would make a deletion cover more than the subtree's changes. A larger limit of values only moves the failure.
- **Cost.** None for a shorter vector, whose encoding is unchanged.
- **Test.** `ConcurrentFoldersTest.albumWithLinksFromThousandsOfStreamsIsDeletableAndRestorable`.

# Matching in a bounded heap

**Problem.** Two matchers loaded their whole input. The records stay, so the device ran out of memory again at every start.

| Option for the deleted files of one size | Verdict |
|---|---|
| Batches of sources, each against all candidates | Rejected. A candidate matches only its strongest sources, which no single batch knows, so duplicates that move together would be joined. The work is also quadratic |
| Batches of candidates, each against all sources | Rejected. It is exact, but loads 200,000 sources 50 times |
| More keys in the lasting `SourceIndex` | Rejected. The key of a directory's name would be outdated by each rename above the source |
| **An index of record numbers for each size, outside the heap** | Chosen. A source is loaded when a lookup returns it, and 1,024 are cached |

A key by name alone was not enough: 400 directories with the same 500 names would load 400 sources for each candidate. The keys therefore include the digest or the mtime, one of which every match needs.

The maps belong to the `ChangeTracker` and are emptied for each use, since memory outside the heap is freed only by a collection.

**Cost.** A lookup returns the last 256 deletions with its key; before, it returned all, and the first 16 that passed were used. While more than 2,048 matches are pending, a source's limit of 16 applies to each batch.

| Tagged files of one size move to another volume | `36c0bc8c` | Now |
|---|---|---|
| 20,000 with a heap of 1 GB, until none is missing; three simultaneous pairs of runs at a load of about 130 on 32 cores | 47.9, 44.4 and 51.3 s | 40.4, 40.0 and 55.8 s |
| 100,000 with a heap of 128 MB, one run under load, while each source was still loaded three times in a round | Not run | The device kept running, but 70,874 were still missing after 291 s |

Each batch of digests starts a round over all files of that size, so such a move stays slow.

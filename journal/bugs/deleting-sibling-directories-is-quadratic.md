# Deleting sibling directories was quadratic

**Found by** the independent test of limits.

**Symptom.** With 80,000 of 200,000 subdirectories deleted, the scanner recorded 350 to 700 deletions a second.

**Cause.** Before it deletes a directory, a pass looks for its inode under another name. Each batch of 4,096 deletions listed the parent for that, and evaluated the ignore rules for every sibling. Once that was fixed, a profile showed that over half of the rest went to reading the mount table for each deleted directory.

**Fix.** The rules are evaluated only for a name that is found, and read the mount table once for a batch. A listing serves all records that were missing before it, while the parent keeps its change stamp. A deletion that was notified, with no move from that name and no gap in the notifications, needs no listing. [The cost of one entry](../cost-of-one-entry.md) has the figures.

**Cost.** A pass keeps its latest listing until it ends.

**Test.** `batchesOfDeletedSiblingsShareOneListing` and `notifiedDeletionOfDirectoryListsNoSibling` in `DirectorySizeCostTest`, for the script `deleting_sibling_directories_is_quadratic`.

# The 17th hard link lost its ID in a rename

**Found by.** The independent test of scale and limits.

**How it showed.** In a rotating backup of hard links, a renamed file got a new ID, and its tag went to other snapshots.

**Cause.** The index by identity holds 16 records for each inode.

**Fix.** `UnindexedLinks` postpones a new name of such an inode until the pass knows its missing records, and offers those as sources too. An unbounded index
was rejected: each new link would cost a `statx` of every other one.

**Cost.** A directory with new links of such inodes is listed twice. A pass postpones at most 32,768 directories.

**Test.** `RenamedEntriesTest.lastOfManyHardLinksKeepsItsId`.

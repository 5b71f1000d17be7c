# A renamed directory of a pool lost its ID

**Found by.** The independent test of the operator's tools.

**How it showed.** A directory was renamed through mergerfs. It got a new ID, and a pin of it lost its files.

**Cause.** mergerfs derives a directory's inode number from its path.

**Fix.** For a new directory in a pool, `PoolDirectoryMoves` looks up the inodes of its first files. Their recorded directory is the source if its old path is
vacant and its entries agree. A directory without any file is recognised as the only recorded sibling with its mtime.

**Still open.** Such a directory gets a new ID if it changes its parent, or if its mtime has changed since it was first seen.

**Cost.** After the first crawl, each new directory of a pool is listed at least twice.

**Test.** `MountsTest`: `renamedPoolDirectoryKeepsItsId`, and `cases/identity/renamed_empty_pool_directory_loses_id.py`.

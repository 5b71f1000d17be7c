# The mount's nodes ignored its heap limit

**Found by.** The review of the content fixes, before the mount's low-level API was released.

**Symptom.** After `find` over 150,000 files with long paths, 102 MB of a 128 MB heap were live; 0.2.0 kept 12 MB.

**Cause.** `NodeTable` kept 131,072 idle files with any heap.

**Fix.** It keeps at most one per 3 KiB of heap. Directories get one per 1.5 KiB, and outlive their descendants.

**Cost.** With a heap under 384 MB, a very large listing needs more lookups. A working directory that is unused while that many others are visited gives `ESTALE` until it is entered again.

**Test.** `NodeTableTest`.

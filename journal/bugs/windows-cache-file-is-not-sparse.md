# A cache file on Windows was not sparse

**Found by** the independent test of outside specifications.

**Symptom.** Reading 1,000 bytes made a file of 40 GB.

**Cause.** `RandomAccessFile` does not mark a new file as sparse.

**Fix.** `ChunkFile` creates it with the option `SPARSE` first.

**Cost.** One more open per entry. Existing files stay as they are until evicted.

**Test.** `cases/pins/windows_cache_file_is_not_sparse.py`.

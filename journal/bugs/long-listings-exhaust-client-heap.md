# Long listings exhausted the heap of a command or the mount

**Found by** the independent test of limits (`get`, `backup lost`, `missing` and the mount), and by reading (`put`, `tree`, `ls -R`, `conflicts`, `missing attach --suggested`, `versions list`, `folder restore`, and `backup restore --json`).

**Symptom.** With a heap of 128 MB, `get` of 120,000 files, `backup lost` of 150,000 and one `ls` of 700,000 photos on the mount ended with `OutOfMemoryError`.

**Cause.** Each kept every entry as objects. The mount also read 20 pages ahead for each open directory.

**Fix.** They collect entries in a `SpooledList`: see [the design](../bounded-memory.md).

**Cost.** A listing beyond a fifth of the heap needs room in the temporary directory. In `backup restore --json`, `lacking` is now the last member.

**Test.** `SpooledListTest`, and in `cases/limits`: `get_of_large_directory_exhausts_heap.py`, `put_of_large_directory_exhausts_heap.py`, `backup_lost_exhausts_heap.py` and `listing_large_folder_ends_mount.py`.

# A vanished file is not read through its copy

**Found by.** The independent test of the fixes for copies.

**Symptom.** A file vanished from a pool, and stayed listed. Reading it gave 503 although the reading device had a confirmed copy, which `whereis` then counted as uncompared. 0.4.0 served the copy.

**Cause.** [A vanished file loses its fingerprint](vanished-file-stays-confirmed-copy.md), which both makes it a copy of other files and finds its own copies.

**Fix.** A withdrawn fingerprint retains its value. For a file that is [marked as vanished](vanished-file-counts-beside-its-backup.md), a read finds the files with that digest in its chain. The file itself stays out of their group.

**Test.** `vanished_file_is_not_read_through_its_copy.py`.

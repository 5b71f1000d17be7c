# A vanished file counts beside its backup

**Found by.** The independent test of the fixes for copies.

**Symptom.** A file with a backup vanished from a pool, and a rescan reported that. `whereis` still said "on 2 devices" and `copies:1` omitted it, although the backup was the only copy. 0.4.0 does the same.

**Cause.** The device of every listed file is counted. [Withdrawing the fingerprint](vanished-file-stays-confirmed-copy.md) only separates the file from its duplicates.

**Fix.** Open. It needs a replicated mark on the vanished file.

**Test.** `vanished_file_counts_beside_its_backup.py`, an expected failure.

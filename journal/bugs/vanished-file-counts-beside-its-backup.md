# A vanished file counts beside its backup

**Found by.** The independent test of the fixes for copies.

**Symptom.** A file with a backup vanished from a pool, and a rescan reported that. `whereis` still said "on 2 devices" and `copies:1` omitted it, although the backup was the only copy. 0.4.0 does the same.

**Cause.** The device of every listed file is counted. [Withdrawing the fingerprint](vanished-file-stays-confirmed-copy.md) only separates the file from its duplicates.

**Fix.** The scanner writes the property `vanished` on each such file that has a digest, and marks it as unverified. Its device then does not count, and `whereis` takes it as refuted. The comparer removes the property once it has hashed the file again. A withdrawn fingerprint could not be the mark: a rename withdraws it too, and a file with only a backup has none.

**Test.** `vanished_file_counts_beside_its_backup.py`.

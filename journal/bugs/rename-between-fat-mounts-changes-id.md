# A rename between two mounts of an exFAT drive changes the ID

**Found by** the independent check of clients' histories.

**Symptom.** A file and a directory are renamed while their drive is mounted elsewhere. Back on the same host both have new IDs. The directory's tag and pin follow it, but the file's pin reports that its path no longer exists.

**Cause.** A moved entry is looked up by its inode number, which the driver assigns anew at each mount.

**Open.** For a file without a digest, the rename leaves the same disk as a deletion and a new file of that size and second.
[Matching by those alone](rename-between-exfat-hosts-loses-tag.md) connected unrelated files. Keeping the ID of a hashed file or of a directory has not been attempted.

**Test.** `RemountedFatTest.renameBetweenMountsKeepsIdWithNewInodeNumber`, an expected failure.

# A damaged `.hometree/inodes` stayed on its drive

**Found by** the independent test of the last fixes. No release had it.

**Symptom.** After the file was truncated or its entries were zeroed, scans left it so until an entry changed. The next host then missed a rename, and an unrelated file got the tag.

**Cause.** A host compared only the hash in the header with its own inodes, and never with the entries that follow it.

**Fix.** `InodeFile` checks the root, the hash and the end of the file. One that fails is not adopted, and is replaced.

**Cost.** Each comparison reads the file, 24 bytes per entry, and an adoption reads it twice. A host that is the first to find the damage scans as if there were no file.

**Test.** `cases/identity/damaged_inode_file_is_not_rewritten.py`.

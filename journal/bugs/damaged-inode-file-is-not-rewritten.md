# A damaged `.hometree/inodes` stayed on its drive

**Found by** the independent test of the last fixes. No release had it.

**Symptom.** After the file was truncated or its entries were zeroed, scans left it so until an entry changed. The next host then missed a rename, and an unrelated file got the tag.

**Cause.** A host compared only the hash in the header with its own inodes, and never with the entries that follow it.

**Fix.** `InodeFile` checks the root, the hash and the end of the file. It replaces one that fails.
The hash omits the IDs, so a flipped bit in one still stayed, as the independent test of this fix found. Each entry must therefore also be current.

**Cost.** Each comparison reads the file, 24 bytes per entry, and looks each record up. An adoption reads the file twice.
A host that is the first to find the damage [can miss a rename](damaged-inode-file-hides-rename.md).

**Test.** `cases/identity/damaged_inode_file_is_not_rewritten.py`.

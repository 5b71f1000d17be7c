# Removing a tag offline evicted a pinned file

**Found by** the independent test of clients and connectors.

**Symptom.** A rule folder listed another copy, and its path became unreadable.

**Cause.** Bytes were kept by file ID only, and released before anything was fetched.

**Fix.** `PinRetention` keeps the copies of missing files, and `RetainedContent` copies bytes with the recorded SHA-256 to the new ID.

**Cost.** The file is on the disk twice during that copy.

**Test.** `PinRetentionTest.folderThatListsAnotherCopyKeepsTheBytes`.

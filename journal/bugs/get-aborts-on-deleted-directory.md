# `get` copied nothing if a subdirectory was deleted meanwhile

**Found by** the independent test of the clients.

**Symptom.** One of 4,000 subdirectories was deleted while `get` listed the tree. It exited with 1 and copied no file.

**Cause.** The plan treated every failed listing as fatal.

**Fix.** A subdirectory that is gone is reported like a deleted file, with exit status 3.

**Cost.** None.

**Test.** `CommandLineTest.getCopiesTheOtherFilesIfADirectoryIsDeletedBeforeItsListing`.

# The pin of a replaced folder ignored its rename

**Found by** the independent test of clients and connectors.

**Symptom.** After a deletion, a creation and a rename, the content was evicted.

**Cause.** The pin found the new folder by path, but kept the deleted ID.

**Fix.** Each pass, and a repeated `pin`, stores the ID that the pin now covers.

**Cost.** None known.

**Test.** `PinRetentionTest.pinFollowsTheRenameOfAFolderThatReplacedItsTarget`.

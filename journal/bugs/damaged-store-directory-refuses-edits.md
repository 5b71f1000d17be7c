# An unreadable directory of one store copy refused every edit

**Found by** the independent test of the operator's tools.

**Symptom.** With the inode of `store/` or `store-mirror/` damaged on ext4, the device listed, and refused each edit with `storage_failure` and the advice to free space.

**Cause.** `RocksStoreCopy.replaceStore` can put the new copy only at the damaged path. By reading, a second repair fails likewise while `store.damaged-copy` holds a file that cannot be deleted.

**Fix.** The copy continues in `NAME.relocated/`, and is created there from the other. An undeletable `store.damaged-copy` was not reproduced, and is unchanged.

**Test.** `cases/store/damaged_store_directory_refuses_edits.py`.

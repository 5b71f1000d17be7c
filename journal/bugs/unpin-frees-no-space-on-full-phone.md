# Removing a pin freed no space on a full phone

Found by the independent test of phones.

**Symptom.** The page said "Remove a pin", and stayed without a tree after that.

**Cause.** Only a plan deleted files, a plan needs a tree, and the tree needed the space. With a tree, a failed write also ended the plan before the bytes were deleted.

**Fix.** Without a tree, `deleteUnpinnedFiles` uses the record of the last plans. A plan continues if it cannot write that record.

**Test.** `unpin_frees_no_space_on_full_phone.py`.

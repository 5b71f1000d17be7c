# A file was listed under a name that it had left

**Found by** the simulator: `FILES` seed 7007057 on `bf24f69`.

**Symptom.** A directory arrived at 9,383 ms and was listed. At 9,411 ms its `file2` was renamed to `renamed27`. One commit created both names, and `file2` stayed in the tree.

**Cause.** The notified pass found `file2` absent and without a record, and did nothing. The listing's creation was still pending. Only names that a reading found counted as contested.

**Fix.** An absent name with a pending edit is read again, and is contested for the open listings of its directory, which may not have delivered it yet.

**Cost.** One more `stat` per such name.

**Test.** `StaleListingTest`, for both orders.

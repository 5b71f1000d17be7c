# Listing conflicts was quadratic in the deleted folders

**Found by** the review of the fixes for folders.

**Symptom.** With 2,000 folders that were deleted on one device and renamed on another, a page of conflicts took 3.2 to 3.8 s. The limit is 10,000 folders, and each resolution makes the same search.

**Cause.** For each conflict, all deleted folders were searched for its merged records.

**Fix.** The search runs only if another folder has a conflict between the same values. The page then took 0.08 to 0.17 s.

**Cost.** None measured.

**Test.** `ConflictListingCostTest` compares the allocations for 100 and 800 conflicts. `MergedFoldersTest` covers the results.

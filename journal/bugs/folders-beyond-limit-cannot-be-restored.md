# A new path passed the limit of folders

**Found by** the independent test of the core.

**Symptom.** One request took a household past 10,000 folders, and that subtree could not be restored after a deletion.

**Cause.** Each new ancestor was checked as if it were the only one.

**Fix.** The check counts all that the request creates.

**Cost.** None measured.

**Test.** `FolderDeletionTest.newAncestorsCountTowardsTheLimit`.

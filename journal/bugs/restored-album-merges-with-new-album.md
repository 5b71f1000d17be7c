# A restored album merged with a new one

**Found by** the independent test of disks and annotations.

**Symptom.** After `folder restore`, a deleted album and its later namesake could not be separated.

**Cause.** Unlike creating and moving, restoring did not check the name.

**Fix.** A restore that would merge gets `already_exists`, unless the two were deleted as one folder.

**Cost.** None measured.

**Test.** `ConcurrentFoldersTest.restoringRefusesToMergeWithANewAlbum`.

# A renamed placeholder was restored without its links

**Found by** the independent test of the core.

**Symptom.** After a deleted folder that was shown above a new subfolder had been renamed, a restore returned half of its links, or none if its parent was the deleted one.

**Cause.** The rename moved only the shown records of a merged folder, and turned the deletion of an ancestor into the folder's own.

**Fix.** A move includes the records that were deleted with the folder, also through an ancestor. A rename within the parent is an inert edit. A phone's link into such a folder keeps all its records too.

**Cost.** None measured.

**Test.** `MergedFoldersTest.renamedPlaceholderIsRestoredWithAllLinks` and `offlineLinkKeepsAllRecordsOfAnAlbumInADeletedFolder`.

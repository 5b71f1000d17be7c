# Resolving a subfolder's name revived a deleted album

**Found by** the independent review of the folder and rule fixes.

**Symptom.** Two devices renamed one subfolder, and its album was deleted later. Resolving the conflict brought back the subfolder below a placeholder of the album.

**Cause.** `FolderSurvival` recorded resolutions of rules, groupings and links as inert, but not those of locations.

**Fix.** A resolution that keeps the subfolder's parent is inert too. Choosing another parent, or restoring the subfolder by its ID, still shows it.

**Cost.** None measured.

**Test.** `ConcurrentFoldersTest.resolvingTheNameOfASubfolderLeavesItsAlbumDeletedAndRestorable`.

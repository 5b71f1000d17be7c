# A resolution merged different albums

**Found by** the independent test of the core.

**Symptom.** Keeping a losing name merged the album with a later one of that name, for good. So did restoring a folder with its subfolders. A resolution could also move a folder into itself, which put it at the root.

**Cause.** Only a move, and the root of a restore, checked the destination.

**Fix.** `FolderPlacement` checks resolutions and each restored subfolder. Records that one request had moved or deleted together may still merge.

**Cost.** These requests get `already_exists` or `invalid_path` until the other folder is moved.

**Test.** `MergedFoldersTest.resolutionRefusesToMergeWithANewAlbum`, `restoreRefusesToMergeASubfolderWithANewOne` and `resolutionRefusesToMoveAFolderIntoItself`.

# `du` and a ZIP selection included an album's hidden files

- **Found by** the author of the [fix for listings](hidden-file-listed-below-linked-directory.md).
- **Symptom.** `du` of an album counted the hidden files of a linked directory. Selecting that directory in the album and downloading it put them into the archive.
- **Cause.** `DiskUsage` walked rows without their location, and a selection named only IDs, which resolve to canonical paths.
- **Fix.** `DiskUsage` asks `Listing.createChild` whether a directory omits hidden entries. The page sends the selection's `parent`, and the archive lists each directory below that path.
- **Cost.** A selection with a directory reads its parent's listing once.
- **Tests.** `ScopeTest.diskUsageOfAnAlbumOmitsHiddenDescendants` and `BrowsingApiTest.directorySelectedInAnAlbumOmitsItsHiddenFiles`.

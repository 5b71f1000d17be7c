# A detachment revived an album that another device had deleted

**Found by** `AlbumPropertyTest`, in 23 of its first 600 histories.

**Symptom.** One device deletes an album. Before it hears of that, another detaches a file that is linked into it. The album returns.

**Cause.** A detachment copies the link to the side that keeps it, and `FolderSurvival` took that for a person's new link.

**Fix.** The copy writes no `edited` marker, and is listed in the folder's `copied_links`. A deletion need not have seen those links. They are back if the album is restored.

**Rejected.** Listing them in `inert_edits`: a vector covers all earlier changes of its stream, so it would also have cancelled a concurrent rename of a subfolder.

**Cost.** One new property of folders, in place of the marker.

**Test.** `ConcurrentFoldersTest.detachmentKeepsAConcurrentlyDeletedAlbumOnlyAfterANewLink`; the planted fault `revive-album-by-detaching`.

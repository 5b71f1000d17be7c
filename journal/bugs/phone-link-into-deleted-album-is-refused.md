# A phone's link into a deleted album was refused

Found by the independent test of clients and connectors.

**Symptom.** A phone added a file offline to an album that another device deleted meanwhile. A laptop's link would have kept the album; the phone's was refused.

**Cause.** The device resolved `folder_id` among shown folders only.

**Fix.** It writes the link and the folder's `edited` markers, as a device that lacks the deletion does.

A limited phone's link is written without the markers, as if it had preceded the deletion, and shows when the album is restored. Deleting an album withdraws its files from the phone, which must not be able to undo that.

**Cost.** None.

**Test.** `OfflineApiTest.queuedLinkKeepsAFolderThatWasDeletedMeanwhile`. For limited phones, `limitedClientLinksIntoAFolderThatWasDeletedMeanwhile`, `limitedClientCannotLinkIntoADeletedFolderOutsideItsOwn` and `limitedClientCannotUndoTheDeletionThatWithdrewAnAlbum`.

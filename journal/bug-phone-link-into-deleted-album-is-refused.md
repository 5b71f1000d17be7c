# A phone's link into a deleted album was refused

Found by the independent test of clients and connectors.

**Symptom.** A phone added a file offline to an album that another device deleted meanwhile. A laptop's link would have kept the album; the phone's was refused.

**Cause.** The device resolved `folder_id` among shown folders only.

**Fix.** It writes the link and the folder's `edited` markers, as a device that lacks the deletion does.

**Still open.** A limited phone's link is refused, with its text kept. Deleting an album withdraws its files from the phone, and the same request can be sent at any later time, so accepting it would let the phone undo that. `limitedClientCannotUndoTheDeletionThatWithdrewAnAlbum` shows both halves.

**Cost.** None.

**Test.** `OfflineApiTest.queuedLinkKeepsAFolderThatWasDeletedMeanwhile`. `limitedClientLinksIntoAFolderThatWasDeletedMeanwhile` is expected to fail.

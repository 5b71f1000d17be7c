# A placeholder with a new link could not be restored

**Found by** the independent review of the folder and rule fixes.

**Symptom.** After a link into the placeholder of a deleted album, `folder restore` was refused with `already_exists`, also after the move that the message advises. No release had this bug.

**Cause.** The link creates a live record that is merged with the placeholder. The check against merging with a later album took that record for one, and a move takes both records along.

**Fix.** A restore is accepted if the tree already shows the two records as one folder.

**Rejected.** Testing only the restored ID: of a merged album, another record may be the placeholder.

**Cost.** None measured.

**Test.** `ConcurrentFoldersTest.placeholderWithANewLinkIsRestorable`.

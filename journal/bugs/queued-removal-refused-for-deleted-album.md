# A queued removal from a deleted album was refused

**Found by** the independent test of phones and the page.

**Symptom.** A phone removed one file and added another while a device deleted the album. The album returned with both.

**Cause.** Only links could be delivered to a deleted folder.

**Fix.** The removal is written too, and revives nothing.

**Cost.** None measured.

**Test.** `OfflineApiTest.queuedRemovalAppliesToAFolderThatWasDeletedMeanwhile`.

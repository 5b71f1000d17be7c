# Links into a phone's new album were refused after its rename

**Found by** the independent test of phones and the page.

**Symptom.** The link was cut during the delivery, and a device renamed the album. Two of three files were refused.

**Cause.** They named the album only by path.

**Fix.** They also carry `folder_delivery`, whose receipt names the folder that was created.

**Cost.** None measured.

**Test.** `OfflineApiTest.queuedLinkFollowsTheRenameOfAQueuedFolder`.

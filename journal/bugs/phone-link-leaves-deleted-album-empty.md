# A phone's links left a deleted album without its rule and links

- **Found by** the independent test of phones and access.
- **Symptom.** Offline, a phone linked one file into `/Trips/Rome` and then one into `/Trips`, which another device deleted meanwhile. `/Trips` came back with only the phone's file.
- **Cause.** The first link made `/Trips` a placeholder. The device took the second for a link of someone who sees that placeholder, which starts an empty folder.
- **Fix.** A link carries `folder_revisions`, the revisions of the folders on its path in the stored tree. If they lack the deletion, the link is written as concurrent with it.
- **Cost.** The page reads the details of each ancestor once per request. A link that an earlier page queued behaves as before, and `folder restore` brings the rest back.
- **Test.** `OfflineApiTest.linkIntoAPlaceholderKeepsItsRuleOnlyIfTheClientHadNotSeenTheDeletion`.

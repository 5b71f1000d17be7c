# A phone's search lost its pending edits when the network returned

Found by the independent test of phones.

**Symptom.** `tag:trip` listed 300 files offline, and almost none during their delivery.

**Cause.** A search always returned the device's matches.

**Fix.** While the stored tree lacks an edit, it answers with the edits on top, as for listings. A rule that needs the device waits for their delivery. Such a search takes the time of an offline one.

**Test.** `online_search_omits_pending_edits.py`.

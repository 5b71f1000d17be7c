# A delivery undid "Use it as it is"

Found by the independent test of phones.

**Symptom.** About half of the presses had no effect while an edit was waiting.

**Cause.** The response to a delivery that was under way stored a token that covered the cleared session.

**Fix.** The session is cleared under the lock of the deliveries. That made a second race common: the page returned to its paired device, which aborted the download of the older tree (`restored_member_strands_phone.py` failed in 3 of 4 runs). The download now continues with the new member.

**Test.** `waiting_edit_undoes_use_it_as_it_is.py`.

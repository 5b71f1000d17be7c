# A slow sync aborts a running write

Found by the independent test of the phones' sync. It is open, and came with the change of the member after a silent sync.

**Symptom.** The page reports "hometree is not answering" for a new rule folder, although the paired device has saved it and answers its status.

**Cause.** After 0.8 s without bytes of a sync, the page selects another member, and `setMemberPath` aborts every open request. A write that is not queued, such as a rule or a rename, is not sent again.

**Possible fix.** Keep the member while such a write is open, unless the status fails too.

**Test.** `slow_sync_aborts_running_write.py`, an expected failure.

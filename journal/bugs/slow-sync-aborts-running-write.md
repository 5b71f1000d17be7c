# A slow sync aborts a running write

Found by the independent test of the phones' sync. It came with the change of the member after a silent sync.

**Symptom.** The page reports "hometree is not answering" for a new rule folder, although the paired device has saved it and answers its status.

**Cause.** After 0.8 s without bytes of a sync, the page selects another member, and `setMemberPath` aborts every open request. A write that is not queued, such as a rule or a rename, is not sent again.

**Fix.** Such a write is aborted only 20 s after the change of the member. Keeping the member while a write is open was tried first: on a loaded machine, a slow answer to the probe of the members still changed it.

**Test.** `slow_sync_aborts_running_write.py`.

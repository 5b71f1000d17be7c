# A resumed sync published values that the browser had lost

Found by the independent test of the phones' sync. It was never released.

**Symptom.** The header said "Up to date", and offline the listing failed with "A part of this phone's copy of the tree is damaged".
The browser had lost values of an interrupted sync, and the first sync of the next visit had failed.

**Cause.** The page checks its store once in each visit, after the first sync has ended in any way. It checked only the parts of the manifest, so a later sync published those of the unfinished inventory unchecked.

**Fix.** The check includes the unfinished inventory.

**Test.** `resumed_sync_publishes_lost_values.py`.

# A phone's edit discarded its own unresolved loser

Found by the independent test of phones and access.

**Symptom.** A phone's note had lost a conflict. When the phone edited the winner, the loser vanished.

**Cause.** The device took every earlier edit of the phone's queue as seen.

**Fix.** An edit supersedes only its `base_revisions` and `base_deliveries`. A request without the latter, as from 0.2.0, still supersedes its own queue's earlier edits.

**Cost.** An edit of a pending value that is over 32 edits of the same file old becomes a conflict with it.

**Test.** `OfflineApiTest.editSupersedesOnlyTheDeliveriesThatItNames`.

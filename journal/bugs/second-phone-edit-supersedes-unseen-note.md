# A phone's second edit superseded an unseen note

Found by the independent test of phones and access.

**Symptom.** A note arrived from another device while the phone had a draft. The phone saved twice, and that note was neither current nor a conflict.

**Cause.** `applyQueuedEdits` showed the pending value with the revision of the value that it hid.

**Fix.** A pending value's revision is its delivery ID. The next edit sends that in `base_deliveries`, which the device resolves through its receipts.

**Cost.** An edit of a pending value that is over 32 edits of the same file old becomes a conflict with it.

**Test.** `PhoneEditsIT.secondEditKeepsTheNoteThatThePendingOneHides`.

# Full storage reordered a phone's edits

Found by the independent test of phones and access.

**Symptom.** With full storage a pending note stayed undelivered, a later one went to the device directly, and the older one overwrote it once space was free.

**Cause.** `deliverEdits` stopped when it could not store an outcome, and a page without a stored tree bypassed the queue.

**Fix.** Outcomes that cannot be stored are kept in memory; after a reload the device recognizes the repeated deliveries. Every unqueued write waits for the queue, and details show pending edits without a stored tree too.

**Cost.** None.

**Test.** `PhoneEditsIT.fullStorageDeliversPendingEditsBeforeALaterOne`.

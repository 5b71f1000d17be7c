# A repeated offline edit undid a later one

**Found by** the independent test of the folder fixes.

**Symptom.** A queue held an unlink, which was refused, and then a link of that file. Sending the queue again removed the link. A delayed note likewise won over a later note of its queue.

**Cause.** [A delivery without its own receipt is applied](refused-delivery-reported-as-duplicate.md), and got a later timestamp than its successors.

**Fix.** It is refused with `invalid_request` if it would write an annotation that a later delivery of its queue has written. The page keeps its text.

**Cost.** None measured.

**Tests.** `RepeatedDeliveryTest.refusedDeliveryDoesNotUndoALaterOneWhenItIsRepeated` and `delayedDeliveryDoesNotReplaceTheNoteOfALaterOne`.

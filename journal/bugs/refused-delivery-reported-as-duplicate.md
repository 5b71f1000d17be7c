# A refused offline edit was reported as delivered

**Found by** the independent test of the core.

**Symptom.** An edit was refused, and a later one of that file applied. Repeating the first got 200 with `duplicate`, and changed nothing.

**Cause.** A receipt counted for every lower number of its queue.

**Fix.** A delivery needs its own receipt, unless the queue has filled the file's history of receipts. The page starts a new queue before that.

**Cost.** None measured.

**Test.** `RepeatedDeliveryTest.refusedDeliveryIsNoDuplicateOfALaterOne`.

# A state transfer into a damaged index ended the process

**Found by** the simulator, once a damaged index no longer excused a failure of the apply thread: `RECORDS` seed 80031313.

**Symptom.** A bit of a record's history had flipped in the index. Merging a peer's checkpoint read it, threw `ArrayIndexOutOfBoundsException`, and hometree exited.

**Cause.** `Replica.mergeIntoLiveIndex` reloaded the index only after the exceptions of a failed check. A damaged number can throw before its checksum is compared.

**Fix.** It verifies the pages after any other exception too. If one is damaged, the index is reloaded from the store and the transfer is retried.

**Cost.** None without damage.

**Test.** `IndexDamageTest.aStateTransferIntoADamagedHistoryIsRetried`.

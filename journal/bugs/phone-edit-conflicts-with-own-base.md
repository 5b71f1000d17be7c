# A phone's edit conflicted with its own earlier one

**Found by** the independent review of the phone's fixes.

**Symptom.** With one writer, a conflict appeared after 33 other queued edits of the file, after the removal of an absent value, and if the device was upgraded between two deliveries.

**Cause.** An edit names its base by delivery ID. That receipt had left the bounded history, had written no revision, or was of 0.2.0, whose ranges were not read.

**Fix.** The page starts a new queue before an entry exceeds 32 receipts, and a removal that writes nothing keeps the earlier base. The device reads the ranges of 0.2.0.

**Cost.** None measured.

**Test.** `PhoneEditsIT.editSupersedesItsBaseAfterManyOtherEditsOfTheFile` and `removalOfAnAbsentValueCausesNoConflict`, and `OfflineApiTest.editSupersedesWhatTheReleasedVersionAppliedOfItsQueue`.

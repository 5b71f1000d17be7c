# After a restore, nothing said why a phone's edits stayed pending

**Found by** the independent test of the page.

**Symptom.** A restore lost one scan record that only a phone had seen. The device refused that phone for good, while `status` and `sync wait` reported nothing.

**Cause.** The refusal keeps the phone's tree from going back, and ends with `sync accept-stale`. Only the refused response named that command, and a phone does not show it.

**Fix.** `status` warns for as long as a refused token is neither covered nor waived, and the phone's banner names the command. Accepting the edits without the token was rejected: their bases and receipts may be among the missing changes.

**Cost.** `sync wait` still succeeds, because the devices agree.

**Test.** `SessionGateTest.refusesNewerSessionUntilItsChangesArrive`.

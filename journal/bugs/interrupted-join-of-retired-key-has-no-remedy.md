# A repeated join was refused without a remedy

**Found by** the independent test of the operator's tools.

**Symptom.** A join failed on a full disk, and its member was retired. Each later `join` said only "this device is retired", while `serve` said that the directory holds no device.

**Cause.** A repeated join reuses the key of the interrupted one.

**Fix.** The refusal says to move the state directory away. The key is not replaced, because a store beside it may hold edits that only this key can export.

**Cost.** None.

**Test.** `EnrolmentTest.interruptedJoinOfARetiredKeyNamesTheRemedy`.

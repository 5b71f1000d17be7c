# `folder create` failed after it had created the folder

**Found by** an independent test, as a lead.

**Symptom.** `folder create '/ x /y'` created `/x/y` and exited with 1.

**Cause.** The command listed the requested path for warnings about the rule, but the device strips names.

**Fix.** It lists the path of the returned ID.

**Cost.** One more request.

**Test.** `IdentityCommandsTest.creationOfAFolderWhoseNameIsStrippedSucceeds`.

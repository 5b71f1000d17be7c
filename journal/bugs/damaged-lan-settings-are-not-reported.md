# A damaged `lan.json` turned phone access off without a warning

**Found by** a tester's lead, which the review of the fixes for phones confirmed.

**Symptom.** Only `lan status` and the log named the file, and restoring it had no effect until a restart.

**Cause.** The file was read once, outside the job whose failures `status` lists.

**Fix.** That job reads it until it is valid or a command has replaced it.

**Cost.** None.

**Test.** `RestoredAccessTest.damagedSettingsAreReportedUntilTheyAreReplaced`.

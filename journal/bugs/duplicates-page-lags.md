# Duplicates showed a deleted copy for 30 s

**Found by** the independent test of the web page.

**Symptom.** A pair stayed for 29 s after one copy was deleted.

**Cause.** A fixed pause between reloads, chosen for 3 million files.

**Fix.** The pause is 15 times the duration of the report, for Storage too.

**Cost.** A large household that keeps changing reloads the report about twice as often.

**Test.** `ConcurrentChangesIT.aDeletedCopyLeavesTheDuplicates`.

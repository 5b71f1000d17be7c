# A damaged index omits or misplaces entries until a scrub (open)

- **Found by** the audit of the limits that the manual admits.
- **Symptom.** After a bit of a name flipped in the index, the next search omits that file without an error. The scrub that follows repairs it.
- **Cause.** Rules and sorting read single columns, and only returned rows are compared with their hashes. See [index integrity](index-integrity.md).
- **Attempt.** `Replica.recordRead` ran a due scrub before the answer. The test's search was then refused with `damaged_data`, as it should be.
  It was not kept. Damage during the pause after a scrub still gives wrong answers, and ordinary requests would wait for a read of the whole index, which has no bound where that exceeds the page cache.
  A complete fix verifies each page in each read of a column.
- **Test.** `IndexDamageTest.theFirstSearchAfterDamageFindsTheFileOrIsRefused`, expected to fail.

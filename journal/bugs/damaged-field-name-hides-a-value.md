# A damaged field name hid a value from an edit

**Found by** the simulator: `RECORDS` seed 80014755 on `7d986fa0`.

**Symptom.** After a bit of the index's dictionary of field names had flipped, a new rating did not supersede the previous one. The false conflict was replicated, and outlasted the repair. A removal would have written nothing.

**Cause.** A row is verified when it is read. A lookup that finds no row read none.

**Fix.** If `Transaction.findState` finds no annotation, rule or member, it verifies the subject's other properties, whose hashes cover their keys. The write fails with `damaged_data`, and the index is rebuilt.

**Failed attempt.** The hashes alone did not fix the seed: a cache still returned the intact name. The names are now compared too.

**Cost.** Such a write decodes the entry's properties once per commit.

**Not covered.** A flipped bit in a link array can hide a record too, until the next scrub: see [the open bug](damaged-index-omits-matches.md).

**Test.** `IndexDamageTest.aDamagedFieldNameDoesNotHideAValueFromAWriter`.

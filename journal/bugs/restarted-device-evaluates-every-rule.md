# Phones waited a minute for a device that had just started

**Found by.** A tester, with 3 million real files and several hundred rule folders.

**Symptom.** After a restart or a compaction, the first sync of any phone took 46 to 119 s, however few changes it lacked.

**Cause.** Neither the rules' matches nor the digests of the phones' blocks outlived a table, and a response needs both. A wildcard made a string of each name that is not ASCII, for each rule.

**Fix.** Both are [stored with the index image](../stored-values.md) and carried through a compaction. Names are folded by a table of bytes.

**Test.** `PartIndexCacheTest.restartedDeviceEvaluatesNoRuleForAPhone`, `StoredValuesPropertyTest`, `SnapshotValuesTest` and `SearchFormTableTest`.

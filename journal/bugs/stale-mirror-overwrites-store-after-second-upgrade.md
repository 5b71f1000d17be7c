# A second upgrade overwrote the store with a stale mirror

**Found by** the independent test of the store.

**Symptom.** A device went back to 0.2.0 by extracting its backup over the state directory. The next upgrade silently lost every edit since then.

**Cause.** `store-mirror/` survived the extraction. Version 0.2.0 writes no version number, so the mirror passed for the newer copy.

**Fix.** An upgrade of the format first deletes the mirror, which the start then creates from the store.

**Rejected.** Preferring a store without a version number: a write-ahead log that survives the extraction can supply one.

**Cost.** None.

**Test.** `StateDirectoryTest.onlyAnUpgradeDeletesTheMirror`.

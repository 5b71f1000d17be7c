# The warning about a damaged store outlived its remedy

**Found by** the independent test of the release's procedures.

**Symptom.** `status` and `doctor` asked for the deletion of `store.damaged-*` until the next start, although it was deleted.

**Cause.** The state directory was listed only at a start and after a replacement.

**Fix.** A periodic job lists it too.

**Cost.** One listing of that directory every 2 s.

**Test.** `DamagedStoreTest.warningEndsOnceTheDamagedCopyIsDeleted`.

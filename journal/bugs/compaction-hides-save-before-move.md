# A compaction hid the save that preceded a move

**Found by** the independent test of the core.

**Symptom.** An offline laptop gave a file its first tag, while its owner saved or renamed it and then moved it to another volume. If the owner compacted its index before the sync, the tag was listed as missing.

**Cause.** A file without annotations leaves a bare tombstone, and the late anchor describes the file before the save. `EntryHistory.findLastObservation` finds the later name, size and mtime only in superseded rows, which a compaction removes.

**Fix:** open.

**Test.** `cases/identity/compaction_hides_save_before_move.py`.

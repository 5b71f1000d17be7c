# A compaction hid a moved file that had been saved once

**Found by** the independent test of the core.

**Symptom.** A tagged file was moved to an offline laptop and saved once. If the laptop compacted its index before the sync, the tag was listed as missing.

**Cause.** `ChangeTracker.findCandidateRecords` indexes the size of the winner of each row. The earlier size is still in the history, but a compaction removes its row.

**Fix:** open.

**Test.** `cases/identity/compaction_hides_moved_and_saved_file.py`.

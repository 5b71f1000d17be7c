# A compaction hid a file that was moved and then saved

**Found by.** The independent test of the core.

**How it showed.** A tagged file moved to an offline laptop, and was saved there. If the laptop compacted its index before the sync, the tag stayed missing.

**Cause.** `ChangeTracker` indexed candidates by the size in each row, and a compaction keeps earlier revisions only in the history of the last row.

**Fix.** A file's first row is indexed by every size in its history.

**Test.** `cases/identity/compaction_hides_moved_and_saved_file.py`.

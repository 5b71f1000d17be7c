# A moved file that was saved five times before the sync lost its tag

**Found by** the independent test of the core.

**Symptom.** A tagged file was moved to an offline laptop, scanned there, and saved five times. After the sync its tag was listed as missing. Five renames or touches had the same result.

**Cause.** `ContentMatcher` compares the deleted file with the retained revisions of a candidate, and a disk entry retains four.

**Fix.** `ContentMatcher` also reads the superseded rows of a candidate whose creation has left its history.

**Still open.** A compaction of the laptop's index before the sync removes those rows, as it [hides a save before a move](compaction-hides-save-before-move.md). Retaining each entry's first revision would change the state that replicas of 0.4.0 compute from the same changes, and was not tried.

**Test.** `cases/identity/moved_file_saved_offline_loses_tag.py`.

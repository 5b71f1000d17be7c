# An annotation did not follow two moves with a change between them

**Found by** the independent test of the core.

**Symptom.** An offline laptop tagged a file, while its owner moved it to a second volume, saved or renamed it, and moved it to a third. After the sync the tag was listed as missing. A random run also left the earlier annotations of a file missing after several such moves between partitioned devices.

**Cause.** Only annotated entries are sources of a match, and only live ones are candidates. The ID between the two moves is neither.

**Fix:** open, and not tried. The ID between the moves would have to become a candidate although it is deleted. Its bare tombstone names no volume, so the index of candidates, every veto and `Source` would have to read its superseded rows.

**Test.** `cases/identity/offline_tag_misses_file_moved_twice.py`.

# After a compaction, an offline tag landed on an unrelated file

**Found by** the independent test of the core.

**Symptom.** An offline laptop gave `scan.pdf` its first tag. Its owner renamed it, moved it to another volume, and got a new `scan.pdf`. If the owner compacted its index before the sync, the tag landed on the new file. A save in place of the rename, before or after the move, had the same result.

**Cause.** A file without annotations leaves a bare tombstone, and its rename survives only in superseded rows, which a compaction removes. `Source` then takes the path of the late anchor for the last one, and `PathMatcher` takes the file at that path for a save.

**Fix:** open.

**Test.** `cases/identity/compaction_gives_offline_tag_to_unrelated_file.py`.

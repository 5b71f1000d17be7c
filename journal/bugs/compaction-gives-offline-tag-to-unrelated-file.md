# After a compaction, an offline tag landed on an unrelated file

**Found by** the independent test of the core.

**Symptom.** An offline laptop gave `scan.pdf` its first tag. Its owner renamed it, moved it to another volume, and got a new `scan.pdf`. If the owner compacted its index before the sync, the tag landed on the new file. A save in place of the rename, before or after the move, had the same result.

**Cause.** A file without annotations leaves a bare tombstone, and its rename survives only in superseded rows, which a compaction removes. `Source` then takes the path of the late anchor for the last one, and `PathMatcher` takes the file at that path for a save.

**Fix.** `PathMatcher` matches no source that lacks a live revision, because its last path is unknown. The tag is listed as missing.

**Cost.** After such a compaction, an offline first annotation is also missing if the file at its path is a real save that got a new ID. The path makes that file a suggestion.

**Still open.** The tag does not reach the renamed and moved file, for the reason that [hides a save before a move](compaction-hides-save-before-move.md). That needs a tombstone that retains the body of each file that was renamed or saved. This was not tried: it enlarges the index, retains the names of files that are now ignored, and changes what backups and phones see of deleted files.

**Test.** `cases/identity/compaction_gives_offline_tag_to_unrelated_file.py`. Its expected failure is now that no file has the tag, so a tag on the unrelated file fails the run.

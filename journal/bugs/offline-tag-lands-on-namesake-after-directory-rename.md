# An offline tag landed on a namesake after its directory was renamed

**Found by** the independent test of the core.

**Symptom.** An offline laptop gave `current/minutes.txt` its first tag. Its owner renamed the directory, started a new `current/minutes.txt`, and deleted the old file. The tag landed on the new file instead of being listed as missing.

**Cause.** A bare tombstone has no parent, so `Source` takes the directories of its last path from the late anchor. `PathMatcher` finds the new directory there, and takes its file for a save.

**Fix.** `Source` takes the directory from the last live revision and its ancestors, if their revisions show that the entry had the anchor's path before. Otherwise the anchor is the newer of the two, as on a restored device. `PathMatcher` finds the backup renames of ancestors by the same revision. Once a compaction has removed it, [nothing matches by path](compaction-gives-offline-tag-to-unrelated-file.md).

**Test.** `cases/identity/offline_tag_lands_on_namesake_after_directory_rename.py`.

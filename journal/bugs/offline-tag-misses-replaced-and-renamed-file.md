# An offline tag missed a file that was replaced and then renamed

**Found by** the independent test of the core.

**Symptom.** An offline laptop tagged a file, while its owner deleted it, wrote it again at once, and later renamed it. After the sync the tag was listed as missing. Five further saves, or a move to another volume, had the same result.

**Cause.** `PathMatcher` runs only once the deleted entry is annotated, and then looks for the entry that has the path now.

**Fix.** If the path has no replacement and the tombstone is bare, `PathMatcher` looks among the files that were renamed away from that position for one that was created there within 10 s after the deletion.

**Still open.** The other two variants. A replacement that has moved to another volume is an [ID between two moves](offline-tag-misses-file-moved-twice.md).

**Test.** `cases/identity/offline_tag_misses_replaced_and_renamed_file.py`.

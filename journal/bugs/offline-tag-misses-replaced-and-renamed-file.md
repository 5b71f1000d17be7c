# An offline tag missed a file that was replaced and then renamed

**Found by** the independent test of the core.

**Symptom.** An offline laptop tagged a file, while its owner deleted it, wrote it again at once, and later renamed it. After the sync the tag was listed as missing. Five further saves, or a move to another volume, had the same result.

**Cause.** `PathMatcher` runs only once the deleted entry is annotated, and then looks for the entry that has the path now.

**Fix:** open.

**Test.** `cases/identity/offline_tag_misses_replaced_and_renamed_file.py`.

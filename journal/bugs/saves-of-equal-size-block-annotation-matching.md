# Saves of one size blocked the matcher

**Found by** the independent test of scale and limits.

**Symptom.** After 10,000 tagged files of one size were saved, a tag did not follow another file within 60 s.

**Cause.** For each saved member, `ReplacedContentMatcher` read every file that had ever had the size, and `SourceIndex.addKey` every source with that key.

**Fix.** `EqualSizeFiles` indexes those files once per round by digest, appearance and mtime. `addKey` uses a set.

**Cost.** 8 to 48 bytes of heap per indexed file during a round, and one 8-byte key per saved or renamed member.

**Test.** `cases/limits/saves_of_equal_size_block_annotation_matching.py`.

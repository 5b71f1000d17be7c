# `detach` connected unrelated missing files

**Found by** the independent test of disks and annotations.

**Symptom.** Two missing files were attached to one entry. After `detach` they were one missing file, and shared a note when they returned.

**Cause.** `Detachment` always connected all former neighbors of the entry.

**Fix.** It connects them only to another existing member, which must not lose annotations. Otherwise each part keeps the values that were written on it.

**Cost.** None measured.

**Test.** `ComponentTest.detachingSeparatesMissingFilesThatOnlyTheEntryConnected`.

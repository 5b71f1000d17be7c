# Deleting a hidden `Work.old` hid `Work`

**Found by** the independent test of disks and annotations.

**Symptom.** Annotations written on `Work.old` reached a new, unrelated `Work` when the old one was deleted.

**Cause.** `PathMatcher` used the path before a rename to a backup name, whenever the annotations were written.

**Fix.** It ignores that path if every anchor was written after the rename and under the backup name.

**Cost.** None measured.

**Test.** `ContraryEvidenceTest.tagOfBackupDoesNotPassToItsFormerName`.

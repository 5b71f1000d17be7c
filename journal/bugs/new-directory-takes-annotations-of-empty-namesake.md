# A new directory took the annotations of a deleted empty namesake

**Found by.** The independent test of disks and annotations.

**How it showed.** An empty, hidden `Taxes/2024` was deleted. Another device then got an unrelated `2024` with 20 photos, which became hidden.

**Cause.** `DirectoryMatcher.matchName` accepted a creation up to 10 minutes after the deletion.

**Fix.** A move creates its target first, so the directory must have been recorded, or have had its first mtime, before the deletion was. Otherwise it is only suggested.

**Test.** `UnsampledDirectoryTest.directoryCreatedAfterTheRecordedDeletionIsOnlySuggested`, `cases/disks/new_directory_takes_annotations_of_deleted_empty_namesake.py`.

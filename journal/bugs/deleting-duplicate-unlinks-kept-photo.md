# Deleting a duplicate unlinked the kept photo

**Found by** the independent test of disks and annotations.

**Symptom.** A duplicate was unlinked, tagged and deleted, and the other file left the album.

**Cause.** The two were connected, and the duplicate's later removal won against the kept file's link.

**Fix.** A deleted entry does not match one that coexisted with it if one of its removals would win against that entry's value.

**Cost.** The duplicate's other annotations are listed as missing.

**Test.** `ContraryEvidenceTest.removalOnDeletedDuplicateLeavesTheValueOfTheKeptFile`.

# One returned file indexed all annotations on the heap

**Found by.** The independent test of disks and annotations.

**How it showed.** With 70,000 tagged directories elsewhere, a device with a heap of 128 MB exited when a file from which a tag had been removed returned, and again after each start.

**Cause.** `DuplicateMembers` built a map of the digests and samples of all annotated entries. `MembersBySize` did the same with their sizes.

**Fix.** Both index only record numbers, outside the heap, and verify what a lookup returns.

**Test.** `cases/disks/one_returned_file_indexes_all_annotations_on_heap.py`.

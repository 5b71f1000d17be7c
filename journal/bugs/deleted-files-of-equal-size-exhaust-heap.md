# Deleting many tagged files of one size ended the device

**Found by.** The independent test of disks and annotations.

**How it showed.** After the deletion of 200,000 tagged frames, a device with a heap of 256 MB exited with `OutOfMemoryError`, and again after each start.

**Cause.** `MatchRound` loaded every deleted file of a size, with its path and history, and `ContentMatcher` indexed them in four maps. `RenameMatcher` and the pending matches grew in the same way.

**Fix.** `SizeSources` indexes their record numbers outside the heap, and loads a source when a candidate shares a key with it. Matches become edges after every 2,048. [Bounded matching](../bounded-matching.md) has the options.

**Test.** `cases/disks/deleting_tagged_files_of_equal_size_ends_device.py`.

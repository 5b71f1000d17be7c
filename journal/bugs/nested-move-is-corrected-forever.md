# A directory below a new one of its old name was deleted and revived forever

**Found by** repeated runs of the scan tests, once `WatcherTest.randomChangesConverge` waited for stable records.

**Symptom.** After `mv Wedding Photos; mkdir Wedding; mv Photos Wedding` between two scans, everything below `Wedding` vanished briefly and got a new content version every 2 s. On a real device, one file had 7 revisions in 12 s.

**Cause.** The ID of a directory without annotations [stays with the name](new-parent-takes-id-of-moved-directory.md). `AssumedSaves` then found the old inode, deleted the entries and restored the baseline. A pass cannot move a record below its own path, so the next one assumed the same save again.

**Fix.** Such a record stays if it has no annotations. Otherwise it is deleted once, and the next pass revives it at its new path.

**Cost.** None.

**Test.** `NestedMoveTest`.

# After a start, reading a changed file waited for the first view of the tree

**Found by.** The full-size check on one machine, and thread dumps of its devices.

**Symptom.** After a power loss, reads of a phone's changed files and its rescans stalled for over 10 s. A partition then made them fail, long after their 3 s.

**Cause.** All scanners waited until the tree had derived its first view, which takes seconds without an index image. A read of a changed file needs its scanner.

**Fix.** A command ends that delay for its own scanner. The other volumes still leave the processors to the first page.

**Test.** `StartUpDelayTest`.

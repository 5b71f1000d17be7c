# The correction of an assumed save failed a watcher test now and then

**Found by** repeated runs of the scan tests with random delays.

**Symptom.** `WatcherTest.randomChangesConverge` listed a file, and then found it deleted.

**Cause.** The test took an idle scanner for a final state. An idle scanner checks its assumed saves at the next probe, up to 2 s later. A correction deletes the moved file's record, and the next pass gives the file its former ID. Some corrections also [repeated forever](nested-move-is-corrected-forever.md).

**Fix.** The test was wrong: a moved file may be absent for a moment. It now waits until a pass that follows such a check records nothing but one new file. Its seeds, changes and assertions are the same, and it still requests no rescan.

**Cost.** None in the product.

**Test.** The same test.

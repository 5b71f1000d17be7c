# temple.jpg counted as a temporary file

**Found by.** The independent test of disks and annotations.

**How it showed.** `mv temple.jpg cover.jpg` passed for a save, and gave the photo the overwritten one's note.

**Cause.** Every name that starts with `temp` was temporary.

**Fix.** `temp` counts only as a whole word, or in `temporary` and `tempfile`.

**Cost.** None.

**Test.** `RenamedEntriesTest.wordThatStartsWithTempIsNoTemporaryName`.

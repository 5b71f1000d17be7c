# A save after a scanned copy replaced the original's note

**Found by.** The independent test of disks and annotations.

**How it showed.** A file was copied, the copy was scanned and got a note, and within 10 s the original was saved by a rename. Both then showed the copy's note.

**Cause.** `ReplacedContentMatcher` took any file that appeared up to 10 s before a save for the target of a move.

**Fix.** An annotated copy is never joined. On the same volume, neither is one that was recorded before the save was written: a move within a volume never shows both files.

**Test.** `SaveOrMoveTest.copyThatWasScannedJustBeforeASaveSharesNothing`, `cases/disks/save_after_scanned_copy_replaces_note.py`.

# `detach` gave a new note to the deleted file

**Found by** the independent test of disks and annotations.

**Symptom.** After a wrong `missing attach` and an edit or resolution, `detach` moved the existing file's note to the deleted photo, whose own note could no longer be found.

**Cause.** An edit is stored in the winner's record, and `Detachment` assigned each value to the entry that stores it.

**Fix.** An edit that is stored on another member also writes `origin:FIELD`, and a resolution inherits the origin of the kept leaf. `Detachment` assigns by origin,
and returns a side's last own value if the other side overwrote it. Putting the origin into the value's body was rejected: equal values would then conflict.

**Cost.** One more change per edit of a moved file. Edits of 0.2.0 and salvaged edits have no origin, and an overwritten value returns only while it is among the 32 of the history.

**Test.** `ComponentTest.detachingReturnsEachValueToTheFileOnWhichItWasWritten`.

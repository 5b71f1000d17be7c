# A moved file lost a tag that a host had set while its clock was ahead

**Found by** the independent test of [the fix for future timestamps](future-timestamp-hides-a-move.md).

**Symptom.** That host tagged `f` on a drive. On another host, `f` moved to another volume and a new `f` was written before the next scan. Only the new file had the tag.
With a tag of the second host, the same followed a restart between that scan and the record of the new inode.

**Cause.** Across streams, only timestamps ordered an inode record and a save. Either the earlier inode looked later, or the later one earlier, and both suggest a save in place.

**Fix.** A file's `inode` record names the content version that it was recorded with, which takes precedence over the timestamps. A salvage omits a version that is missing.

**Cost.** One more ID in each such record. Those that were written without it are still ordered by time.

**Tests.** `FutureTimestampTest.movedFileKeepsATagThatWasSetInTheFuture` and `movedFileKeepsItsTagIfTheNewInodeIsRecordedAfterARestart`.

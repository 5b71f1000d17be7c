# A conditional request changed newer content

**Found by** the independent test of uploads.

**Symptom.** A `PUT` and a `DELETE` with one entity tag both succeeded. `If-Match` replaced a file that had been edited on the host. `If-None-Match: TAG` and `If-Unmodified-Since` were ignored.

**Cause.** Only a `PUT` took its condition to the host, which compared it with the record and not with the disk.

**Fix.** The member evaluates every precondition and sends the version that met it. `UploadGuard` verifies that version by opening the file, and compares the file again immediately before the rename.

**Test.** `cases/uploads/conditional_delete_removes_newer_content.py`; `WebDavWriteTest.conditionFailsAfterAnEditOnTheHostAndForEachHeader`; `ConcurrentChangeTest.conditionIsCheckedAgainstTheDiskUntilTheRename`.

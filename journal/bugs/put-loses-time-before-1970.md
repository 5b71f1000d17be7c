# An upload loses a time before 1970

Found by the independent test of the speed changes. `a5317254` has it too.

**Symptom.** `put` of a file whose mtime is before 1970 and not a whole second succeeds, and the stored file is dated 1 January 1970. A whole second is kept.

**Cause.** `PathDirectoryHandle.setModifiedTime` passes the time to the JDK, which gives the kernel a negative number of nanoseconds and uses 0 when that is refused.

**Fix.** `FileTimes.toStorableTime` rounds such a time down to its second, for `get`, uploads and backups. The fraction is lost.

**Test.** `put_loses_time_before_1970.py`.

# `get` lost an mtime before 1970

**Found by** the independent test of the clients.

**Symptom.** The copy of a file whose mtime was before 1970 and had a fraction of a second got the time 0.

**Cause.** The JDK passes a negative nanosecond count to the kernel, and after its refusal sets the epoch.

**Fix.** `OutputFile` sets such a time to the second.

**Cost.** The fraction is lost.

**Test.** `CommandLineTest.getKeepsTheSecondOfAnMtimeBefore1970`.

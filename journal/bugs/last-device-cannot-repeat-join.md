# The 100th device could not repeat an interrupted join

**Found by** the independent test of the operator's tools.

**Symptom.** Its `join` failed on a full disk after the inviter had enrolled it. The repetition was refused, because the household had 100 devices.

**Cause.** The limit of active devices counted the joining device itself. The limit of enrolments did not.

**Fix.** Neither limit applies to an active member.

**Cost.** None.

**Test.** `EnrolmentTest.lastDeviceWithinTheMemberLimitCanRepeatAnInterruptedJoin`.

# A wiped device's volume waited for a lull in the writes, and for another member's recovery

- **Found by** [the full-size check](../full-size-on-one-machine.md), runs 9 and 10.
- **Symptom.** A wiped or restored device listed no new file of a volume for up to 80 s, and did not say which member it waited for.
- **Cause.** By reading, not from those runs' logs: a member counted only at a moment when this device held all that it had announced, and never while it was recovering itself.
- **Fix.** A member's vector is fixed when it is first seen. A recovering member counts once all members have answered a probe during one session each. The message names the members. See [overload](../overload.md).
- **Test.** `CatchUpTrackerTest`, `VolumeAdoptionTest.syncBeforeARetiredHostsLastScanDoesNotEndTheWait`.

# A retirement overtook an enrolment

**Found by** the independent test of networks, clocks and power.

**Symptom.** A returning laptop applied the old NAS's retirement, and then refused the new NAS, its only peer and the only source of that member record.

**Cause.** The retirement ended every admission that the retired device had signed.

**Fix.** An admitted device that had announced the retirement before this device applied it becomes a known member, in the identity file. A key that a thief signed does not get the retirement from any member, and until then it could write its own member record anyway.

**Rejected.** Holding the retirement back until the member record is applied: that record can depend on the batch that is held.

**Cost.** None measured.

**Test.** `UnknownMemberTest.admittedDeviceStaysTrustedIfItDeliversItsInvitersRetirement`.

**Review.** The later `RetirementNotice` keeps the same devices trusted, and the test passes with it alone. `DeviceRegistry.listRetirementSources` stays for a peer that learns of a retirement while connected: it announces the record before it sends the notice. No test forces that order.

# Unresolved losing values expired

**Found by** the review of the limits that the manual admitted.

**Symptom.** An edit moved its device's losers beyond 8 into the history, which keeps 32 revisions.

**Cause.** The bound on leaves was kept by superseding values that nobody had resolved.

**Fix.** A person's edit past the bound gets `limit_exceeded` until the conflict is resolved. Records that devices write by themselves keep the earlier rule.

**Cost.** Such a field cannot be edited until it is resolved.

**Test.** `ConcurrentFoldersTest.editThatWouldPushOutALoserIsRefusedUntilAResolution`.

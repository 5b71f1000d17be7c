# An owner with a full state disk let others serve old bytes

**Found by.** The independent test of clients and connectors.

**Symptom.** While the owner could not record a change, other devices returned the replaced bytes with status 200.

**Cause.** `VerifiedFiles` reported a failed refresh as `OWNER_UNREACHABLE`, which permits caches, holders and copies.

**Fix.** If the refresh fails and the disk shows a change or a deletion, the error is `REVISION_CHANGED`, with the cause. A recovering owner had the same mistake, which `InPlaceWriteTest` asserted, and so had `ContentProvider.openNewest` for a changed file that is unreadable.

**Cost.** A changed file is unreadable until its owner can record it.

**Test.** `FailedCommitTest.changeThatCannotBeRecordedIsNotReportedAsAnAbsentOwner`.

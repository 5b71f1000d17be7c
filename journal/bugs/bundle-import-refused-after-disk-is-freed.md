# `bundle import` reported a full disk after space was freed

**Found by** the independent test of the operator's tools.

**Symptom.** After one failed edit on a device without a network, every import got the old error.

**Cause.** `BundleService` tested the error of the latest commit, and nothing else committed.

**Fix.** After a failed commit, the import first makes a commit that changes nothing, and reports that one's result.
That commit was first made by `BundleService`, so `SyncEngine.importBundle` still had the fault. `BundleImport` makes it now.

**Cost.** One fsync in that case.

**Test.** `BundleServiceTest`. The simulator's `TravelDrive` accepts a refusal only if the disk refused a write during that import:
20 of the first 600 `RECORDS` seeds fail without the commit in `BundleImport`.

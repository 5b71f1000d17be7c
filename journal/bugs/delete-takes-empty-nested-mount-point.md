# `DELETE` takes an empty nested mount point

**Found by** the independent test of the fixes of uploads.

**Symptom.** `DELETE` of the parent of an absent disk's mount point removes both, and gets 503 with an unknown outcome after 50 s.

**Cause.** `UploadGuard.requireMounted` examines only the ancestors of a path.

**Fix.** None yet.

**Test.** `cases/uploads/delete_takes_empty_nested_mount_point.py`, an expected failure.

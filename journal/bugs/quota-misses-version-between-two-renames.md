# A quota misses a version from between two renames

**Found by** the independent test of the fixes of uploads.

**Symptom.** A phone deletes a file, and uploads none, between two renames of its upload directory. That version no longer counts.

**Cause.** Only `Versions.getUsage` adds a path to `UploadDirectoryHistory`, and a `DELETE` does not call it.

**Fix.** None yet.

**Test.** `cases/uploads/quota_misses_version_between_two_renames.py`, an expected failure.

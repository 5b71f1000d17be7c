# Some versions could not be listed, restored or deleted

**Found by** the independent test of uploads.

**Symptom.** A version was not found once its name had another case. A deleted directory with an excluded file could not be restored. A deleted empty directory used quota for ever.

**Cause.** Versions were looked up by exact spelling, a restore required every file to be listed, and only files counted as versions while directories counted for the quota.

**Fix.** The lookup ignores case, a restore puts unlisted files back without a record, and a deletion keeps no empty directory.

**Test.** `version_is_not_found_once_name_has_other_case.py`, `deleted_directory_with_excluded_entry_cannot_be_restored.py` and `deleted_empty_directories_use_quota_for_ever.py` in `cases/uploads`.

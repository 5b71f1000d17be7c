# An excluded file stayed cached under its former ID

- **Found by** the independent test of exclusions and access.
- **Symptom.** A device kept the bytes of a tagged file that had moved from another volume into a directory that was later excluded.
- **Cause.** `ExcludedContentEvictor` tested only the ID of the cache entry.
- **Fix.** It tests every member of the component of a deleted ID.
- **Test.** `excluded_file_stays_cached_under_former_id.py`.

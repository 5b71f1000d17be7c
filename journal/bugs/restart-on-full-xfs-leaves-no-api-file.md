# After a restart on a full XFS disk, every command said that the device was not running

**Found by** the independent test of the store.

**Symptom.** `serve` could not write `api.json`.

**Cause.** XFS refused the rename of the reserve, and its 64 KB were too few to create a file.

**Fix.** The reserve has 1 MiB.

**Cost.** That much disk space.

**Test.** `cases/store/restart_on_full_xfs_leaves_no_api_file.py`.

# An upload was written into the empty mount point of a nested disk

**Found by** an independent test of uploads.

**Symptom.** The returning disk hid the file, and all uploads waited for 50 s.

**Cause.** Only the marker of the root was checked.

**Fix.** Before each change, `UploadGuard.requireMounted` refuses a path at or below a recorded mount point that has no mount. While the disk is mounted, uploads to it are still refused, now with the reason: they would need a staging directory and versions on each disk.

**Test.** `cases/uploads/upload_is_written_into_empty_nested_mount_point.py`.

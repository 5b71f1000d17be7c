# A refused move, copy or restore had changed the volume

**Found by** the independent test of uploads.

**Symptom.** A refused `MOVE` had removed its target. A refused `versions restore` had replaced some files. A `COPY` to the name `format` hid its whole directory.

**Cause.** An operation was a series of changes that each stood alone, and two callers had their own incomplete reversal. The content check came after the rename, and `COPY` lacked it.

**Fix.** The disk, the type and the content are checked before the first rename. `ManagedDirectory.applyAllOrNone` undoes all steps if one fails, also in an fsync. No disk call after the commit can refuse it.

**Test.** `DiskFailureTest`; `refused_move_removes_its_target.py`, `refused_restore_replaces_files.py` and `copy_to_state_file_name_hides_upload_directory.py` in `cases/uploads`.

# An ignored directory was created and blocked all uploads

**Found by** an independent test of uploads.

**Symptom.** With `build/` in `.hometreeignore`, `MKCOL build` created the directory, and every upload to the volume waited for 50 s.

**Cause.** The host tested each path as a file, and then waited under the volume's lock for a record that never came.

**Fix.** The checks before and after a change pass the entry's type, also for each entry of a copy.

**Test.** `cases/uploads/ignored_directory_is_created_and_blocks_uploads.py`.

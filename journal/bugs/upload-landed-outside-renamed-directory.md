# An upload landed outside its renamed upload directory

**Found by** the independent test of uploads.

**Symptom.** If the directory was renamed while a phone sent a file, the host created the old path again and acknowledged the file there.

**Cause.** The request carries the directory's path, and the commit creates missing parents.

**Fix.** After the body, the host refuses the file unless that path still has the directory that it had at the start.

**Test.** `cases/uploads/upload_lands_outside_renamed_upload_directory.py`.

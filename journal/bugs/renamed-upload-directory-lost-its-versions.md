# The versions of a renamed upload directory left its quota

**Found by** an independent test of uploads.

**Symptom.** After a rename of the upload directory, the phone could fill its quota a second time.

**Cause.** Versions are stored and measured by path, while the right to upload follows the directory's ID.

**Fix.** `UploadDirectoryHistory` stores the paths that the directory has had, and the quota counts each former path's versions up to the first upload under the next one. A version is still listed and restored under the path that its file had.

**Rejected.** Moving the versions changes where a restoration puts them, and is not atomic for two directories that exchange their names. The record's own history does not survive a compaction.

**Cost.** One small file for each path of an upload directory.

**Test.** `cases/uploads/renamed_upload_directory_loses_its_versions.py`.

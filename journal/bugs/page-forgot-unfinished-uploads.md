# The page forgot uploads that had not succeeded

**Found by** the independent test of uploads.

**Symptom.** A failed `image.jpg` left the panel when another photo of that name was picked. A restart of the page's own device emptied the queue without a word.

**Cause.** A name was taken for the file. After a restart the page moves to a new origin, which cannot read the old one's database.

**Fix.** A failure is dropped only once an upload with its digest is acknowledged, or, if the browser no longer has its content, with its name, size and mtime. The page takes the list of unfinished files to the new origin, and names them there.

**Still open.** A page that is closed during the restart cannot pass the list on.

**Test.** `cases/uploads/page_forgets_failed_upload_of_namesake.py`; `UploadsIT.restartOfThePagesDeviceNamesTheUnfinishedUpload`.

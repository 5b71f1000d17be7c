# The page counted a photo in the trash as uploaded

**Found by** the independent test of uploads.

**Symptom.** The page said "already there", under the name of the chosen directory, for a photo that was only in a trash or in another directory.

**Cause.** Any file of the volume with that digest counted.

**Fix.** Only a file at or below the requested directory counts, or for a phone below its upload directory, and never one in a trash, cache or snapshot. Any other is copied. The file that counts is synced first, and the page shows its path.

**Test.** `cases/uploads/page_counts_photo_in_trash_as_uploaded.py`; `UploadApiTest.photoInATrashOrOutsideTheDirectoryIsCopied`; `cases/uploads/page_names_wrong_directory_for_known_photo.py`.

# A phone without a stored tree kept the files of an excluded directory

- **Found by** the independent test of exclusions and access.
- **Symptom.** A phone that was too full for its tree still served the pinned files.
- **Cause.** Only a plan on the stored tree asked which files are withdrawn.
- **Fix.** Without a current tree the page asks about all stored files, after a change and at most every 10 s. A limited phone may ask too, and is told the IDs that it cannot read.
- **Test.** `full_phone_keeps_files_of_excluded_directory.py`.

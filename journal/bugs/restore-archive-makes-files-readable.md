# The page's restore made private files readable

- **Found by** the independent test of backups.
- **Symptom.** Files of mode 600 and 700 were extracted as 644. A member of 4 GiB also lacked its ZIP64 header.
- **Cause.** The restore had its own ZIP writer, which stored no mode and no size.
- **Fix.** Both archives use `ZipWriter`, which keeps the owner's permissions only.
- **Test.** `restore_archive_makes_private_files_readable.py` and `restore_archive_lacks_zip64_header_for_large_file.py`.

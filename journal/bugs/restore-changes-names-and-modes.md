# A restore changed names and modes, or failed for a name

- **Found by** the independent test of backups.
- **Symptom.** It applied the umask, wrote `caf%E9.txt` for a Latin-1 name, omitted names with `:` on exFAT, and failed for a namesake of `IMG_1 (2).jpg`.
- **Cause.** The mode was only passed to the file's creation. The catalog has names as text. Forbidden characters were replaced only on Windows. Two threads chose one free name.
- **Fix.** The mode is set. `RawNames` finds a name's bytes in the file's records, which also serves the catalogs of 0.4.0; a name whose records were compacted stays escaped. A name that the file system refuses is replaced and reported. Files take their own names first, and a taken name gets the next number.
- **Test.** `cases/backups/restore_applies_umask_to_permissions.py`, `restore_escapes_names_that_are_not_utf8.py`, `restore_omits_names_that_exfat_forbids.py` and `restore_fails_for_namesake_of_numbered_file.py`.

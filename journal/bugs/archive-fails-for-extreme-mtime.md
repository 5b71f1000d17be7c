# An extreme mtime failed a ZIP download

**Found by.** The independent test of outside specifications.

**Symptom.** One file dated beyond the year 50,000 failed the archive of its folder.

**Cause.** ZIP's NTFS extra field cannot hold that time.

**Fix.** `ArchiveWriter` clamps mtimes to the years 1601 to 9999.

**Cost.** None.

**Test.** `cases/content/archive_fails_for_extreme_mtime.py`.

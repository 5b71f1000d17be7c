# A moved file that was saved five times before the sync lost its tag

**Found by** the independent test of the core.

**Symptom.** A tagged file was moved to an offline laptop, scanned there, and saved five times. After the sync its tag was listed as missing. Five renames or touches had the same result.

**Cause.** `ContentMatcher` compares the deleted file with the retained revisions of a candidate, and a disk entry retains four.

**Fix:** open.

**Test.** `cases/identity/moved_file_saved_offline_loses_tag.py`.

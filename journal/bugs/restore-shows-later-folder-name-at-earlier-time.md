# A restore wrote a folder under its later name too

**Found by** the independent test of backups.

**Symptom.** A linked directory was written twice, with exit status 0.

**Cause.** Files below a linked directory got their own old times in the renamed folder.

**Fix.** A placement that no revision of the entry explains is dated by the unseen changes of folders.

**Test.** `cases/backups/restore_shows_later_folder_name_at_earlier_time.py`.

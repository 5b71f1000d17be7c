# A restore of a deleted directory advised a later time

**Found by** the independent test of backups.

**Symptom.** Only an earlier time has its files.

**Cause.** The message for an empty result was written for a backup that began later.

**Fix.** That case has its own warning, and the message names `--before`.

**Test.** `cases/backups/restore_of_deleted_folder_advises_later_time.py`.

# A restored device never backed up a file that had changed since its copy

**Found by** the independent test of backups.

**Symptom.** `backup wait` did not end, and a restore wrote old content with exit status 0.

**Cause.** The catalog named a revision that the restore had destroyed, and the planner and the publisher waited for it.

**Fix.** `RevisionState` says whether such a revision is held, pending or lost. A lost one is planned over, and the publisher names only versions that its replica has.

**Test.** `cases/backup-restore/restored_host_never_backs_up_changed_file.py`.

# A restore wrote older content of a file that was edited and then deleted

**Found by** the independent test of backups.

**Symptom.** A restore of a time between the edit and the deletion wrote the copy from before the edit, and exited with 0.

**Cause.** A tombstone has no history, and the planner took it as proof that the copied version had lasted until the deletion.

**Fix.** A plan [replays the revisions](../restore-proof.md) since its stored position, from the rows of replaced revisions. If a compaction has discarded a change of that device, the interval is uncertain.

**Test.** `cases/backup-restore/restore_gives_older_content_of_deleted_file.py` and `RestoreTest.discardedRevisionsMakeOnlyTheirTimeUncertain`.

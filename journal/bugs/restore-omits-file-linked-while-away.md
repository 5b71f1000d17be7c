# A restore of a folder omitted a file that was linked while its laptop was away

**Found by** the independent test of backups.

**Symptom.** A restore of a time between the link and the return lacked the file, and exited with 0.

**Cause.** The host dated the entry into a folder by its own plan.

**Fix.** A plan [replays the revisions](../restore-proof.md) since its stored position, those of links included.

**Test.** `cases/backup-restore/restore_omits_file_linked_while_away.py` and `RestoreHistoryTest`.

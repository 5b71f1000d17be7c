# A restore omitted a file that was created and edited while its laptop was away

**Found by** the independent test of backups.

**Symptom.** A restore of a time between the two changes lacked the file, and exited with 0.

**Cause.** The first span of a file began at its latest content.

**Fix.** A plan [replays the revisions](../restore-proof.md) since its stored position, so content that was never copied has a span, and is named.

**Test.** `cases/backup-restore/restore_omits_file_changed_while_away.py` and `RestoreHistoryTest`.

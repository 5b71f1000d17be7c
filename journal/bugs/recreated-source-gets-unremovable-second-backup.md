# A recreated source got a second backup that could not be removed

**Found by** the independent test of backups.

**Symptom.** `backup add` stored every file again, and `backup remove` asked for `--to`.

**Cause.** `backup add` looked for an existing backup only by the ID of the source.

**Fix.** It takes the backup that follows that entry now.

**Test.** `cases/backups/recreated_source_gets_unremovable_second_backup.py`.

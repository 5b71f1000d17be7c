# Files that were replaced while ignored lost their good copies at once

- **Found by** the independent test of the page's fixes. It was a regression of [the fix of exclusions](exclusion-looks-like-deletion.md).
- **Symptom.** A directory was ignored for longer than the retention, its files were replaced, and it was shared again. The next expiry deleted all good copies, with no alarm.
- **Cause.** An excluded file counts as no loss, its retention runs from the exclusion, and any file at its path released its copies. A file that keeps its inode keeps its ID, and did raise the alarm.
- **Fix.** The copies stay until the file at that path has an intact copy with the same digest.
- **Cost.** The former copies of a file that was replaced while it was not shared keep their space until the backup is removed with its copies.
- **Test.** `cases/backup-expiry/overwrite_while_ignored_expires_good_copies.py`.

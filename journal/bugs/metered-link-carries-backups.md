# A metered link carried backups

- **Found by** the independent test away from home.
- **Symptom.** A metered laptop uploaded its files, and a running backup continued after `sync metered on`.
- **Cause.** Only the host checked, and only when it started threads.
- **Fix.** Both ends check for each read. The owner refuses `OPEN_FOR_BACKUP`, and the host then asks with one file every 3 s. A flag in the volume report was rejected, because the first file would start before the report arrives. An interrupted file starts again.
- **Test.** `cases/away/metered_laptop_uploads_its_backup.py` and `metered_on_does_not_hold_running_backup.py`.

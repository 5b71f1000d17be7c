# A moved file lost its only backup copy

**Found by** the independent test of backups.

**Symptom.** A photo of a rule folder moved to a drive, which was unplugged. A restore lacked it, and its only copy expired.

**Cause.** The move gave it a new ID, so the copy was the version of a deleted file.

**Fix.** `Predecessors` finds that version. The new file gets a duplicate, and the version stays until it has one. See [the design](../backup-expiry.md).

**Test.** `moved_file_loses_its_only_backup_copy.py`, and `BackupExpiryTest.newFileAtAFormerPathHasThatLastGoodVersion`.

# A restored device without a volume showed an older tree to WebDAV

- **Found by** the independent test of restores and routes.
- **Symptom.** A folder lost a file that the client had listed. The device also accepted members that it had retired since the backup.
- **Cause.** Only volumes held a witness, and the inode alone cannot tell a restore from a move. A witness held no retirements.
- **Fix.** `serve` keeps a witness among the user's files, after every commit. Every witness holds the signed retirements and revocations. See [settling a restore](../settling-a-restore.md).
- **Test.** `cases/recovery/restored_device_shows_older_tree_to_webdav.py`, `RollbackWitnessTest.usersWitnessTellsARestoreAfterACrashFromAMove` and `RestoredAccessTest.retirementSurvivesARestoreWithoutAPeer`.

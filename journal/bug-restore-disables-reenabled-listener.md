# A restore switches off a listener that was enabled again (open)

- **Found by** the independent review of the access and sync fixes.
- **Symptom.** After a backup, `lan disable`, `lan enable` and a restore, the listener goes off once the device has synced. Version 0.2.0 kept it on. `lan enable` repairs it, and phones stay paired.
- **Cause.** `AccessRecords` replicates the revocation of the backup's listener, but not its successor.
- **Rejected.** Following a replicated successor would reopen the backup's address, which may be wider than the one that was enabled later.
- **Test.** `RestoredAccessTest.listenerThatWasEnabledAgainStaysOnAfterARestore`, expected to fail.

# A restore switches off a listener that was enabled again

- **Found by** the independent review of the access and sync fixes.
- **Symptom.** After a backup, `lan disable`, `lan enable` and a restore, the listener went off once the device had synced. Version 0.2.0 kept it on.
- **Cause.** `AccessRecords` replicated the revocation of the backup's listener, but not its successor.
- **Fix.** `lan enable` writes the successor's ID, address and names, and a restored device follows that chain unless it was disabled locally.
- **Rejected.** A successor's ID alone would reopen the backup's address, which may be wider than the one that was enabled later.
- **Cost.** One household record per `lan enable`. If the store refuses it, the log warns and a restored device stays off.
- **Test.** `RestoredAccessTest.listenerThatWasEnabledAgainStaysOnAfterARestore`.

# A recreated `Backups` was open to other users

- **Found by** the independent test of backups.
- **Symptom.** After `Backups` was deleted, the next copy created it with the default permissions, for good.
- **Cause.** Only the call that created it at first restricted it.
- **Fix.** Every write below it, and each opening of a backup, restricts it. [The same fix](other-user-reads-staged-copies.md) covers staging.
- **Test.** `recreated_backups_directory_is_open_to_others.py`.

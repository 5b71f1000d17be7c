# A restore reverts a changed listener address (open)

- **Found by** the independent review of the follow-up fixes.
- **Symptom.** If `lan enable` changes the address of a running listener after a backup, the restored device listens at the previous address, which may be wider.
- **Cause.** Only a `lan enable` that follows `lan disable` gets a new listener ID and writes a successor.
- **Considered, not built.** A new ID for each change. If the store refused that successor, a restored device would also miss a later `lan disable`, which revokes only the newest ID.
- **Test.** `RestoredAccessTest.changedListenerAddressSurvivesARestore`, expected to fail.

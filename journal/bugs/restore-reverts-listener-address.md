# A restore reverted a changed listener address

- **Found by** the independent review of the follow-up fixes.
- **Symptom.** If `lan enable` changed the address of a running listener after a backup, the restored device listened at the previous address, which may be wider.
- **Cause.** Only a `lan enable` that follows `lan disable` gets a new listener ID and writes a successor.
- **Fix.** A change of the address or names is the record `lan:address:DEVICE:LISTENER`, which prevails over `lan.json`.
- **Rejected.** A new ID for each change. If the store refused that successor, a restored device would also miss a later `lan disable`, which revokes only the newest ID.
- **Cost.** Changing the address of a running listener needs a writable replica. `lan disable` does not.
- **Test.** `RestoredAccessTest.changedListenerAddressSurvivesARestore`.

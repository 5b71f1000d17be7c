# A restore ignored a later chmod

- **Found by** the independent test of backups.
- **Symptom.** A file that was made private just after its backup was restored as readable by all.
- **Cause.** A copy has the permissions of its content version. A `chmod` normally makes a new one, but not for the 1,024 files read last, nor together with a rename.
- **Fix.** The scanner records the property `permissions` in those cases, for a renamed file only if it has a digest and is private or executable. The host prefers it to the copy's.
- **Rejected.** A new content version would fail the file's readers, and copy it again.
- **Limit.** The catalog keeps the earlier mode, which a restore without any of the household's records uses.
- **Test.** `restore_ignores_later_chmod.py` and `InPlaceWriteTest.permissionsThatChangeWithoutANewVersionAreRecorded`.
